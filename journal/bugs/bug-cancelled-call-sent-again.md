# A cancelled call was sent to another gateway, and paid

Found by the independent test of the clients. The first gateway was silent, the caller cancelled, and 1.3 s later a new submission left. It broke C21.

**Cause.** Only the queue asked whether a call was cancelled. Scouts, repeats at a full gateway and referred look-ups do not pass through it.

**Fix.** All of those ask too. A request that no node has begun to answer is also dropped once all of its calls are cancelled, since it may still be connecting.

**Cost.** None.

**Tests.** `a_call_that_is_cancelled_while_its_gateway_is_silent_is_sent_to_no_other` and
`a_call_that_is_cancelled_in_a_full_gateways_queue_is_not_submitted_there_again`.
