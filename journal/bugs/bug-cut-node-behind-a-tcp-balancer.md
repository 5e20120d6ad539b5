# Behind a TCP balancer, a client kept to a validator that was cut off

**Found by.** The check of the promises against the known issues.

**How it showed.** Funded fares expired after HAProxy had marked the node down, while a new client's were paid.

**Cause.** The client's one connection stayed healthy, so it was never dealt to another node.

**Fix.** After `not_ready` or `unconfirmed` from a proxy or a lone address, later requests use a new connection.

**Test.** `a_client_leaves_a_node_that_is_cut_off_behind_a_balancer_of_connections`.

**Cost and limits.** One more connection a second from each such client while its node is not ready.
