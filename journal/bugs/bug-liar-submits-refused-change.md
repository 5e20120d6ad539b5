# One liar could submit a change that `submit` had refused

Found by the independent test of suspected bugs. The command said that the change was not submitted. It was recorded, and the chain stopped.

**Cause.** The question about the risk carried every approval, to every node.

**Fix.** It carries none. A private node must not tell strangers which validators are down, so it wants a token with the scope `metrics`, or proof that the asker holds an approval (`protocol/approval_proof.rs`). Since anyone may ask a public node, concurrent questions share one round of requests to the peers.

**Tests.** `no_node_is_given_the_means_to_submit_a_change_that_is_refused` and `the_proof_of_an_approval_takes_a_genuine_one_and_holds_only_for_its_change`.

**Cost.** Nodes of 0.2.0 cannot answer, so upgrade f + 1 before changing validators, addresses, limits or the version.

**A fault in the first fix.** It sent a private node the first approval itself. So f + 1 refused runs of one change, each with another first approver, gave f lying operators a quorum. Showing only fixed approvers' would have failed whenever they had not approved,
and a second signature in the proposal's file would have made it unreadable to 0.2.0. The proof is a Schnorr signature under the approval's secret half, and needs neither. It has had no outside review.
