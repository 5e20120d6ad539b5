# A follower called a payment unknown while its statements filled

**Found by** the independent tests of records under faults, of the gateway, and of history.

**How it showed.** After a wipe, a restore or a new entry in `statement_accounts`, a ready follower answered `GET /v1/transfers/{from}/{id}` with `unknown` for a settled payment.

**Cause.** The index was searched without asking which blocks it covered. The search of recent blocks before it also turned "could not search" into `unknown`.

**Fix.** Both say `not_ready` while they lack a block that could change the answer. That includes a block above the use that was found, which may hold a later one.

**Test.** `a_follower_says_that_it_has_a_gap_until_another_follower_fills_it` also asks without an expiry.

**Cost.** While the statements fill, a look-up by id alone waits for them. One with `expires_at` does not.
