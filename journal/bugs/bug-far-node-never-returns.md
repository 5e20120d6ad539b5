# A node with round trips of 300 ms never became current after a plain restart

Found by an independent tester. It broke R2 and O5.

**How it showed.** A validator 300 ms from the other three voted and kept level. Restarted with its disk, it said `catching up` and stayed 3 to 10 blocks behind for as long as payments went on.

**Cause.** A recovering node became current only on reaching a block that was the latest at most a second before. Until then it derives nothing, and each look at the top takes four round trips in a row.

**Fix.** The block may be eight round trips old, if that is more than a second, and at most 6 s. The round trip is the median time of the node's last five fetches of the latest header.
Below 125 ms nothing changes.

**Why that is safe.** The age only keeps a long replay from ending far below the top. A current node that is paused falls behind by any amount, so nothing may rest on it. Reads and submissions
ask a quorum, a vote needs the proposal's parent and its checked root, and the engine starts only once the node is within four blocks of the top. `Chain::has_reached` is as it was.
Liars that stall those fetches can raise the age, but only to the same 6 s.

**Cost.** On a slow link a node may say `behind` for some seconds where it said `catching up`. No format or message changed.

**Tests.** `a_far_validator_returns_after_a_restart_while_payments_go_on` and `a_far_follower_returns_after_a_restart_while_payments_go_on`. Both also check that the node is never ready with a stale state.
In the tester's script the validator is ready again within about 11 s at 300 ms, and 21 s at 400 ms. [Worse links are still open](bug-very-far-or-thinly-linked-node-stays-behind.md).
