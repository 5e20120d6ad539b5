# Three megabytes of anonymous requests stopped the chain

Found by an outside reviewer. It broke S1.

**How it showed.** 131,072 requests for `/v1/openapi.json`, sent once to two validators of four, stopped commits for 13 s.

**Cause.** Each request was a task on the threads that carry votes, and each vote waited behind all of them.

**Fix.** Clients have a runtime of their own, on half as many threads as the node has cores, without the priority that votes are given. That alone would have left other clients
behind the flood. So a connection with all its requests is one task, which runs in turns of a millisecond. Addresses take turns, and then their connections. No more requests
are read from a socket until those that came before have had their time. The OpenAPI document is now written once.

**Cost.** Up to 8 more threads. One connection uses one core at most. At 50,000 transfers a second through one gateway, in two runs each, the p99 went from 563 and 572 ms to 619 and 592, and `cpu_us` from 24 and 26 to 30 and 29. That includes other fixes. The highest rate was not measured.

**Tests.** `a_flood_of_requests_to_half_of_the_validators_does_not_stop_the_chain`, `a_request_does_not_wait_for_another_addresses_backlog`.
With turns alone the chain goes on too, so `a_flood_of_requests_is_not_served_on_the_threads_that_carry_votes` compares the threads' own times. It fails if clients are served on the node's runtime.
