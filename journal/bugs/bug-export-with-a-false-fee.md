# `verify` accepted an export with a false fee

**Found by.** The independent test of the operator's tools.

**How it showed.** With its `epochs` removed and its fee set back, a `proof.json` verified.

**Cause.** The rules were compared with the file's own epochs, and nothing showed that those were all.

**Fix.** A state's `openings` hash covers the fees wherever they are not those of genesis. The export now lists the last
block's openings, and `verify` recomputes that hash. `genesis` and `join` do too, but lack the old genesis, so they
catch a false fee only where the true one had changed.

**Test.** `an_export_that_has_lost_its_last_epochs_proves_no_earlier_fee`.

**Cost and limits.** An export of 0.2.0 whose last block opened accounts, on a network that has had a change, exits with
4.
