# Commands gave up on a node that was not ready yet

Found by a test that failed now and then. The test was first changed to avoid it, and is now restored.

**How it showed.** `prove --id` exited with 4 just after a follower had started.

**Cause.** It asked each node once, and took only a settled payment. `transfer`, the check of whether an unfinished freeze or hold is still in force, and `change submit`'s question about risks also asked once.

**Fix.** All four ask again after `not_ready` or `overloaded`, within the time that they had. `prove --id` also waits for a node that does not answer yet, and for the payment to settle.

**Cost.** Beside a node that stays so, a look-up of an id that nobody has takes the whole timeout.

**Tests.** `crates/cli/tests/operating/not_ready.rs`, and `a_payment_that_0_1_0_entered_in_a_later_releases_statements_is_found_by_its_id`.
