# One message from a removed validator ended every node

Found by the independent test of the peer protocol. It broke R1 and S1.

**How it showed.** A removed validator, which stays a peer for an hour, sent a true proof that its own lane had forked. Every node that got it exited with a panic. A joiner could do the same during its notice, and any follower could pass such a proof on.

**Cause.** A proof of a fork verifies against the validators of every known epoch, so that it stays evidence. The lanes took a verified proof to be of a sitting validator.

**Fix.** The lane is found first, and closing takes that lane. A proof for no lane disconnects its sender, since no honest node passes one on. A fork that turns up during repair counts only if it names the lane's own validator,
because the node's own batch may be unchecked. That second way in was found by reading, and has no test.

**Test.** `a_removed_validator_that_proves_its_own_fork_stops_no_node`. It fails on 0.2.0's program. The fix costs nothing.
