# `genesis` and `join` accepted an export that had lost rows

Found by the independent test of the operator's tools. It broke O16.

**How it showed.** `accounts.csv` was cut at a row, and the new network had 8 of 11 accounts.

**Cause.** Both read the `proof.json` beside it, and compared nothing.

**Fix.** `Coverage::beside` takes the accounts, and compares their number and the root of their balances. Of an export that records no rules it compares the number alone. Checking the keys takes the old genesis, which only `verify` has.

**Cost.** The balances are hashed once more. An export that is changed on purpose must be parted from its proof, and have its column named `balance`.

**Tests.** `an_export_that_has_lost_rows_or_money_begins_no_network`.
