# One liar could have an account that exists called unknown

Found by an independent tester. It broke C1's true exit codes and C2.

**How it showed.** `tollway balance` exited with 3, "no such account", if the liar was listed under two names, or if the honest nodes did not answer in time.

**Cause.** Both clients counted unsigned denials by URL. In Rust a read that timed out also gave the last error, whoever had said it.

**Fix.** The survey that makes a balance fresh proves a settled state, and that says how many accounts there are. Nothing else makes an account unknown.

**Cost.** None known.

**Tests.** `an_account_that_exists_is_not_unknown_on_a_liars_word` in `crates/client/tests/scripted/reads.rs`, and in Python `test_an_account_is_unknown_by_a_proved_state_and_not_on_the_word_of_nodes`.
