# After a change of the network, a forked Python worker could hang

Found by the independent test of the clients. About one fork in 400 hung in its first call, while other threads of the parent verified certificates. It broke C21.

**Cause.** A child copies the epochs that its parent knows. After a change that verifies a proof, and so takes the lock on the committee's remembered finalizations, which another thread may have held at the fork.

**Fix.** That list is a `PerProcess`, so a child has its own.

**Cost.** A `getpid` for each finalization that is looked up.

**Test.** `a_process_that_is_forked_while_another_thread_verifies_can_verify_too`.
