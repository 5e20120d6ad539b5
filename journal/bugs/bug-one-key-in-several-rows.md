# `open_accounts` called three rows with one key paid, and opened one account

Found by the independent test of the clients. Each row got `Paid` and the same number, and that account held 500 of 1,500. It broke C17.

**Cause.** A row's order is named by the batch and the key, so the three were one order.

**Fix.** The call fails before it sends anything, and names the two rows, as `pay --batch` does for a repeated id. Numbering the repeats was rejected: a
call that is made again with only its unfinished rows would take the second account for the first, and one that was begun with 0.2.0 would pay more.

**Cost.** Several accounts under one key take a batch id each.

**Test.** `test_one_key_in_two_rows_is_refused_and_nothing_is_opened`.
