# A test reads a balance before its last payment

Open. Found by running `a_command_that_is_typed_again_pays_anew_only_if_it_had_finished` on two crowded cores, where it failed 2 times in 48.

**How it shows.** The payee has 100 more, where the test expects 107.

**The likely cause,** from reading the test. The killed run's payment of 100 can be ordered before the payment of 7. The test asks for a balance no older than the former's block, which may rightly lack the latter.

**To do:** ask for the later of the two blocks, and keep the same sum.
