# One liar could submit a change that `submit` had refused

Found by the independent test of suspected bugs. The command said that the change was not submitted. It was recorded, and the chain stopped.

**Cause.** The question about the risk carried every approval, to every node.

**Fix.** It carries none. A private node must not tell strangers which validators are down, so it wants a token with the scope `metrics`, or one approval. `submit` sends one only if too few nodes answer without. With f liars' own, that is short of a quorum. Since anyone may ask a public node, concurrent questions share one round of requests to the peers.

**Test.** `no_node_is_given_the_means_to_submit_a_change_that_is_refused`.

**Cost.** Nodes of 0.2.0 cannot answer, so upgrade f + 1 before changing validators, addresses, limits or the version. On a private network with no token, f + 1 refused runs of one change, each with another first approver, would still give f lying operators a quorum.
