# With blocks of 50 ms and a liar, one validator may vote for no block, and says `voting`

**Open.** Found by seeds 9401630 and 9403187 of the simulation. The chain goes on, and the validator keeps level with it.

**How it shows.** Links take 15 ms, and a liar shows its batches to only some validators. For over a minute one honest validator sends no vote to notarize. With the first plan 4 seeds of 80 fail, and 5 did at 197c563.

**Cause.** Not traced. It may be that the validator has to fetch the liar's batches, and that the others have notarized each block by then. Its votes would then count as soon as they were needed, but that was not shown. No fix was tried.

**Test.** `known_bug_every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar`.
