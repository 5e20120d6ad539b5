# `export-state` stopped at a change that `epochs.json` proved

Found by the independent test of the operator's tools. It broke O7 and D21.

**How it showed.** The blocks were left only in shares, and a change was recorded after the last backup. The export ended just before that change.

**Cause.** It took changes only from `data/epochs`.

**Fix.** When a block records a change that it lacks, it takes that one from `epochs.json`. So another chain's file adds nothing.

**Test.** `an_export_from_shares_takes_the_changes_that_it_lacks_from_epochs_json`.
