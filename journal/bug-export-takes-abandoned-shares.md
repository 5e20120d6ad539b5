# `export-state` could export an abandoned chain from shares

Found by the independent test of [the export from shares](bug-export-ignores-epochs-and-shares.md), which had caused it. It broke P8, D21 and O7.

**How it showed.** After a `choice`, `shares/` had both chains' segments. With `data/` empty, the export had the abandoned chain's payment, and said that it left nothing out.

**Cause.** It took the first segment that followed the last block.

**Fix.** It stops where a second segment follows that block too, or cannot be decoded, and says that it leaves blocks out. If only the abandoned chain was ever sealed on that node, nothing shows that, by reading.

**Test.** `an_export_chooses_neither_of_two_chains_that_are_only_in_shares`.
