# `export-state` could export an abandoned chain from shares

Found by the independent test of [the export from shares](bug-export-ignores-epochs-and-shares.md), which had caused it. It broke P8, D21 and O7.

**How it showed.** After a `choice`, `shares/` had both chains' segments. With `data/` empty, the export had the abandoned chain's payment, and said that it left nothing out.

**Cause.** It took the first segment that followed the last block.

**Fix.** It stops where a second segment follows that block too, or cannot be decoded, and says that it leaves blocks out. That missed a node on which only the abandoned chain was ever sealed. So it also reads the `choice` in `node.toml`. It then takes only segments that were finalized after the choice, or that hashes link to the chosen block or to the log, and refuses a log that the choice gives up.

That fix first passed over the other shares in silence, as its independent test found. After a choice that the validators had refused, the export dropped a certified payment and said that it left nothing out. Before the chosen block's segment was sealed, it exported genesis. It now refuses whenever such shares reach beyond all else and nothing shows that they were abandoned, and says to remove the line or the files (`an_export_passes_over_no_later_shares_for_a_choice_that_they_do_not_bear_out`).

**Cost.** In those cases the operator has to say which chain the shares are of.

**Tests.** `an_export_chooses_neither_of_two_chains_that_are_only_in_shares`, `after_a_choice_an_export_takes_the_shares_of_the_chosen_chain_and_of_no_other` and `an_export_refuses_blocks_that_the_choice_gives_up`.
