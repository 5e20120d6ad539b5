# Blocks were deleted on a height or an old note

Reproduced by an independent tester. It broke P8, D13 and O14.

**How it showed.** After a choice of chains, `backup` dropped its only file of blocks whose heights an abandoned share had. A follower on a full disk pruned blocks that were copied back by hand.

**Cause.** The backup compared heights and not hashes. The follower went by notes that only `restore` removed. A validator did the same with its `.agreed` marks, even with room to spare.

**Fix and tests.** [One rule for every deletion](../deleting.md).
