# A wiped node with a slow clock served an expired credential

It broke R6 and S12.

**Cause.** [Expiry went by the clock and the blocks that the node had](bug-clock-revives-a-credential.md). A wiped node has none at first, and then fetches old ones before new.

**Fix.** A node that knows of no block answers a token with `not_ready`. One that catches up goes by the finalized block that it is heading for, whose header it has before any older block.
It adds the time since then by the clock that never jumps, which also covers a long catch-up and a node that is cut off while it runs.

**Not chosen.** A note of the time beside `data` is lost with the disk. Demanding a quorum's answer for each token would shut auditors and operators out during an outage.

**Cost.** Before its first block a private node shows its metrics and peers only on the operator's own listener. Two tests of `begin` had read them with a credential. A validator of a new network could be spared that, but one that has lost its whole disk looks the same.

**Its limit** was a node that starts with old blocks, which is [a bug of its own](bug-lone-node-revives-a-credential.md).

**Test.** `a_wiped_node_whose_clock_is_set_back_never_serves_an_expired_credential`. Its second half polls during the catch-up, and may miss a short one.
