# `migrate` from format 1 dropped the last certified block

Found by the independent test of the operators' tools. It broke D11, D3 and P8.

**How it showed.** The power failed a tenth of a second after a certificate. `migrate` exited with 0, and the payee began the new chain without the money.

**Cause.** Format 1 gave a certificate before it synced the commit, and relied on the vote journal. `migrate` did not read that.

**Fix.** It reads the journals' later finalizations with the reader that `export-state` uses. If one is of a block that no folder has, it refuses.

**Cost.** A damaged file of a later view has to be moved aside.

**Tests.** `migrating_format_1_keeps_the_payment_that_only_the_journals_of_votes_prove`.
