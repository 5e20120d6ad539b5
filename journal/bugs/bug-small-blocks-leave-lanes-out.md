# With very small blocks a lane was left out of 76 in a row

Found by an outside reviewer. It broke P6.

**How it showed.** Among 100 validators with a budget of 1,024, and 33 liars numbered in a row, one ready transfer waited for 76 blocks.

**Cause.** A batch of up to a sixteenth of the budget was taken before it was counted. Among 100 that is six equal parts, so 16 liars filled a block.

**Fix.** Any batch that is longer than an equal part counts in part beforehand, and goes after every lane's first short batch. Honest gateways keep theirs to an equal part.

**Cost.** With over 16 validators, a busy gateway writes shorter batches while an equal part is under the longest batch. Not measured. A batch that was written before a sharp fall of the budget may have to expire, in 4 s, and be written again.

**Test.** `a_short_batch_is_in_the_next_block_however_small_the_blocks_and_long_the_liars_batches`.
