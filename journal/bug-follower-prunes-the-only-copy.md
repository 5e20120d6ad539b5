# A follower with a `retention` deleted the only copy of old blocks

Found by an independent tester. It broke D2 and D7.

**How it showed.** The validators had pruned a block, as those of 0.1.0 did, and the follower then deleted it by its age.

**Cause.** A follower assumed that the validators have everything.

**Fix.** It prunes only below the first block that fewer than 2f + 1 validators claim, whole or as a share (`sync/custody.rs`). They fetch what they lack from it. It notes that height under any retention, so that it can prune on a full disk without peers. With no note, it first asks them.

**What remains.** It believes a claim of whole blocks, since a validator keeps those until they are sealed. If more than f drop them unsealed all the same, as the rig's node can, the block is lost, and `known-bugs/follower_prunes_the_only_copy.py` shows that. Waiting for shares would close it. But a segment with a lasting gap is never sealed, and the follower would then never prune again.

**Cost.** With over f validators away, a follower prunes nothing. A start on a full disk with no note waits up to 8 s for them.

**Tests.** `a_follower_keeps_the_only_copy_of_a_block_whatever_its_retention` and `a_height_is_held_only_if_enough_validators_claim_it_whatever_followers_do`.
