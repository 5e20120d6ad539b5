# A retyped `replace-key` that had worked exited with 3

**Found by** the independent test of [orders for real money](../orders-for-real-money.md), before any release had it.

**How it showed.** The first run worked and was killed. The second was refused for its old key, so its user might have discarded the only key that worked. So it went with `set-controller` and an account's own `freeze`.
Likewise `--cancel` with nine legs exited with 3 for an order that was paid.

**Cause.** Exit code 3 is about one transfer, and was read as being about the change.

**Fix.** With no order, these three commands exit with 4 when their transfer is not made, whatever reason a node gives. `resolve` and an order name one transfer, so they keep 3, and say that another run may have made the change.
Asking the nodes whether it is in force was rejected. No proof covers a key or a controller, and [0.4.0's reading of them](bug-command-without-an-order-pays-twice.md) was misled by one liar.
Invalid terms with `--cancel` exit with 2.

**Cost.** A first run that is rightly refused exits with 4 too, with the reason. A repeat exits with 0 only by order, or with the first run's `--save` file.

**Tests.** `a_refused_repeat_of_a_change_of_control_says_that_an_earlier_run_may_have_made_it`, `an_order_is_cancelled_by_its_own_command_unless_it_is_paid`.
