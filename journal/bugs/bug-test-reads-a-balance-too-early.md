# A test read a balance before its last payment

Found by running the test on two crowded cores, where it failed 2 times in 48.

**How it showed.** The payee had 100 more, where the test expects 107.

**Cause.** By reading: the killed run's payment of 100 can be ordered before the payment of 7. The test asked for a balance no older than the former's block, which may rightly lack the latter.

**Fix.** It asks for the later of the two blocks, and expects the same sum.

**Cost.** None.

**Tests.** `a_command_that_is_typed_again_pays_anew_only_if_it_had_finished`.
