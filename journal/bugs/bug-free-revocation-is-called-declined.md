# With `--deadline`, an emptied account's revocation was called declined

Found by the independent test of version 7's rules, before any release had it.

**How it showed.** `mandate --revoke --deadline` exited with 8 at once, 5 times of 5, and the mandate was gone 3 s later.

**Cause.** The first refusal for lack of the fee makes an order sign [its free version](bug-emptied-account-cannot-revoke.md). A gate hears of each node's refusal, and took the second, of the version with a fee, for the order's.

**Fix.** Once the free version is signed, `insufficient_reserve` is passed over, unless the order is being cancelled.

**Cost.** None.

**Test.** `an_account_that_its_payee_has_emptied_revokes_with_or_without_an_order`.
