# With unequal retentions, wiping validators one by one lost blocks that no follower held

Found by an independent tester. It broke P1, D6 and O4.

**How it showed.** Four validators had retentions of 25 s, 25 s, 70 s and for ever, and their follower was down. Each was wiped in turn, once all said `voting` with no gaps. Over 200 certified payments were then on no node.

**Cause.** A wiped validator fetches expired blocks only if f + 1 others say that they keep them for a follower. One with a longer retention said nothing of blocks that it had not yet expired, and each wipe took one more voice away.

**Fix.** A pruning validator that holds nothing back names its lowest block. The asker takes the lowest that f + 1 reach, and keeps from there whatever no follower holds.
A validator that keeps everything still names none, or an absent follower would have the others fetch the whole history. If fewer than f + 1 others prune, at least two keep everything, and those refill each other.

**Cost.** The answer to `HeldFrom` means more, in the same form. While the followers are away, a validator may fetch as much as f + 1 others keep, as it already did once those had expired a block.

**Test.** `a_wiped_validator_wants_the_unarchived_blocks_that_others_have_not_yet_expired`.
