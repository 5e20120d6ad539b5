# `statement` dated balances at times of which the chain knows nothing

Found by the independent test of the public interfaces. It broke A15 and A23.

**How it showed.** For a period before a new genesis, it dated that genesis's balance. For a `--from` that was yet to come, it dated today's. With `--to` at
23:59:59.999999, it left out a payment of the last millisecond.

**Cause.** It printed the times that were asked for, and checked only that `--to` had passed. Times were rounded down to a millisecond.

**Fix.** One rule for both rows: a row has a time only if that lies between two blocks. Otherwise a note says why not. Times are rounded up.

**Cost.** The opening row has no time if the period begins before the first block, even where no network came before. Genesis does not say whether one did.

**Test.** `a_statement_for_a_period_adds_up_and_a_payee_proves_its_lines_on_a_private_network`.
