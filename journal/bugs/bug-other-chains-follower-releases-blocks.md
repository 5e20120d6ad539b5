# A follower that returned on the other chain made validators prune their only copies

Found by an independent tester. It broke O6 and D6. It needs a fork, and so more than f old disks.

**How it showed.** Three validators that prune made a second chain while the follower was away, and rightly kept its expired blocks. The follower came back on the first chain. In the second
before it halted, a pruning removed a certified payment's block from all three, and no other node had ever had it. With a `snapshot_interval` of 2 s that happened in 2 tries of 10.

**Cause.** A follower names its blocks by height alone, and stopped answering only once it had halted.

**Fix.** For each of the follower's newest 8 runs, the validator asks for the header of the last block that both have, and compares it with its own. If one differs or does not come, the follower counts
as down, and releases nothing. A run that shares no height with the validator's blocks is not compared: it can release none of them, and to doubt it would hold blocks for good on account of old
holes.

That left a follower that prunes, and is so far ahead on the other chain that it shares no height. Its floor released every expired block. It is now asked for the header of the validator's last block, which it keeps
though it has pruned the block. Counting it as down was tried first, and a second tester showed that a validator with a full disk then never started again. A follower's `first_height` is believed on any chain, since it is its operator's wish.

**Cost.** One more request to each follower, as a rule, each time that a pruning validator asks what they hold. Not measured. No message changed, and followers of the last release answer it.

**Tests.** `a_follower_of_another_chain_releases_no_block` and `a_follower_that_has_pruned_its_way_past_this_chain_releases_no_block`.
