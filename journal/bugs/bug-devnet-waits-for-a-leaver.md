# `devnet` waited for a validator that had left

Found by the independent test of changes. It broke O1.

**How it showed.** After a removal and one more handover, `devnet` never said that the network was running, though it was.

**Cause.** It waited until every node was ready, and the leaver was no longer anyone's peer.

**Fix.** While it waits it learns the changes from the nodes, and it does not wait for a validator that has left.

**Test.** `it_does_not_wait_for_a_validator_that_left_two_handovers_ago`.
