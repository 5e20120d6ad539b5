# At a limit on threads, one read of the feed ended a validator

Found by the independent test of the public interfaces. It broke R1.

**How it showed.** A validator that could start no thread went on voting until a client read `/v1/entries`, and then panicked.

**Cause.** The clients' runtime let its last thread for the disk end when idle. Tokio panics if it has none and can start none.

**Fix.** That runtime starts one with the node, and keeps those that it has. Further reads wait for them.

**Cost.** Up to 64 idle threads stay. The runtime had no bound of ours before.

**Test.** `a_validator_that_can_start_no_thread_serves_its_feed`.
