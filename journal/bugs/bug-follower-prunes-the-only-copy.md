# A follower with a `retention` deleted the only copy of old blocks

Found by an independent tester. It broke D2 and D7.

**How it showed.** The validators had pruned a block, as those of 0.1.0 did, and the follower then deleted it by its age.

**Cause.** A follower assumed that the validators have everything.

**Fix.** It prunes only the heights that 2f + 1 validators have sealed (`Census::kept`, `sync/custody.rs`). They fetch what they lack from it. It notes those heights under any retention, so that it can prune on a full disk without peers. A validator does the same at heights for which it has no seat.

A first fix believed claims of whole blocks. The rig's validators claim blocks and then drop them unsealed, and the follower lost the block beside them. Waiting for every segment would not do either, since one with a lasting gap is never sealed. So a claim of whole blocks counts only below a later sealed segment.

**Cost.** A follower keeps up to one segment, 1,024 blocks, beyond a very short `retention`. With over f validators away, it prunes nothing.

**Tests.** `a_follower_keeps_the_only_copy_of_a_block_whatever_its_retention`, `a_follower_keeps_a_block_that_a_validator_claims_and_then_drops_unsealed` and `a_height_is_kept_only_if_enough_validators_claim_it_and_have_sealed_it_or_a_later_one`.
