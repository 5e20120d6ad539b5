# One liar could stop the top-up example, or make it fail

Found by an outside reviewer. It broke O1.

**How it showed.** Told that the treasury could spend nothing, `top_ups.py` printed "the money ran out" and exited with 0, with the treasury full. Told too much, it would sign a refill that cannot be paid.

**Cause.** It sized each refill by `spendable`, which is one node's word.

**Fix.** It goes by the treasury's proved balance, at a height that takes in its earlier refills.

**Cost.** None, while nothing else spends from the treasury.

**Tests.** `test_top_ups_outspend_the_opening_balance_until_the_treasury_is_empty` now runs with every `spendable` falsified.
