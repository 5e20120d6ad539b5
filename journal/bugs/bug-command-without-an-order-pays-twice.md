# A command with no order paid twice, and a retyped `draw --for` held nothing

**Found by** the independent tests of the clients and of money, and by a reading of the project's own record.

**How it showed,** in 0.4.0:

1. Two equal runs with `--sign-with` both paid, since the first waited for the network before it took its turn.
2. A `--resume` code said "unpaid" of a run that then signed anew and paid.
3. A stalled `pay --save` outlived `cancel`.
4. A late `pay --save` paid again after its folder was moved, if it spelt the path differently.
5. A command that was retyped on another machine paid again.
6. So did one that was killed between its result and its exit.

Also, an interrupted `draw --for` whose hold was later captured made the next equal one exit with 0 and name the dead hold.
The independent test with a lying node found three more ways through the code that asked whether an earlier run's work was still in force. On one liar's word it made a second hold, skipped a freeze, or called a `set-controller` refused.

**Cause.** Files guessed whether two runs were one payment, which cannot be known.

**Fix and cost.** [Real money needs an order](../orders-for-real-money.md), and the guesses are deleted. A run with no order never takes an earlier run's transfer for its own, so its hold or freeze is always new, and it asks no node about the earlier one.
A repeated `set-controller` or `replace-key` can still be refused because the first worked. [That exits with 4](bug-retyped-new-key-is-called-refused.md).

**Tests.** `a_key_file_moves_money_only_by_order_and_then_once`, `a_signing_command_moves_money_only_by_order_and_then_once`,
`the_printed_flags_pay_once_though_runs_are_killed_or_stall_and_their_files_are_moved`, `a_hold_that_is_typed_again_with_a_test_key_holds_money`,
and `each_payment_that_0_4_0_left_unfinished_is_paid_once` with its twin for 0.3.0.
