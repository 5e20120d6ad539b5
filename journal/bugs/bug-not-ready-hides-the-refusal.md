# `not_ready` hid why a transfer was refused

Found by a test that failed on crowded cores.

**How it showed.** A freeze by a stranger expired with the reason `not_ready`, and not `not_controller`.

**Cause.** The client reported the last refusal, though that node had not judged the transfer.

**Fix.** `not_ready` replaces no reason but `expiry_too_near`.

**Cost.** If the network goes down after a refusal, the outcome names that refusal.

**Tests.** `a_node_that_is_not_ready_hides_no_earlier_refusal`, and `a_stolen_key_can_neither_spend_nor_read_nor_get_the_account_on_the_next_network`, which showed it only now and then.
