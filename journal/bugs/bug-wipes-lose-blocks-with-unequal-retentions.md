# With unequal retentions, wiping validators one by one lost blocks that no follower held

**Closed:** [validators no longer prune](../validators-keep-history.md), and the rules and tests below are gone. Found by an independent tester. It broke P1, D6 and O4.

**How it showed.** Four validators had retentions of 25 s, 25 s, 70 s and for ever, and their follower was down. Each was wiped in turn, once all said `voting` with no gaps. Over 200 certified payments were then on no node.

**Cause.** A wiped validator fetches expired blocks only if f + 1 others say that they keep them for a follower. One with a longer retention said nothing of blocks that it had not yet expired, and each wipe took one more voice away.

**Fix.** A pruning validator that holds nothing back names its lowest block. The asker takes the lowest that f + 1 reach, and keeps from there whatever no follower holds.
A validator that keeps everything still names none, or an absent follower would have the others fetch the whole history. If fewer than f + 1 others prune, at least two keep everything, and those refill each other.

A second tester broke that at once. With retentions of 25 s and 1,000 hours, stopping the follower for a backup had the first kind fetch the whole history, fill their disks, and exit at every start. By reading, older code did the same
once the long retentions began to expire. A validator now remembers what each follower last said that it held, and fetches none of that again while the follower is silent.

**Cost.** The answer to `HeldFrom` means more, in the same form.

**Open.** The two aims conflict, and each still fails in one way. Neither can happen where all validators have had the same retention.

- *Lost blocks.* The follower is down, and validators that kept everything come back wiped with a `retention`, one after another. Nobody names the old blocks, so the last copy goes with the last wipe. The second tester showed that twice.
- *A full disk.* A validator fetches as much as f + 1 others with a longer retention keep, if the follower has lost its disk, or if the validator starts while the follower is away. Its own disk may not hold that.

Having those that keep everything speak up would cure the first and widen the second. A cure for both needs every validator to follow, and keep on disk, how far the followers have come. That was not built.

**Tests.** `a_wiped_validator_wants_the_unarchived_blocks_that_others_have_not_yet_expired` and `a_follower_that_falls_silent_has_no_validator_fetch_what_it_held`.
What is open: `known_bug_a_wiped_validator_wants_unarchived_blocks_from_those_that_keep_all` and `known_bug_a_validator_does_not_fetch_again_what_a_longer_retention_keeps`.
