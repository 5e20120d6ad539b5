# Blocks that are gone for good stop all pruning

Found by the independent test of suspected bugs. It breaks O4 and R1. **It is open.**

**How it shows.** Every validator loses some blocks before their segment is sealed. The operators set `history.first_height`. No validator prunes again, so the disks fill.

**Cause.** That segment can never be sealed, and `first_unsealed` stops there. To skip it would be wrong: the log is pruned only from the bottom, so that would delete the only copy of the segment's other blocks.

**What would mend it.** Pruning single files above the hole, or sealing a segment that has one. Neither has been tried.

**Test.** `known_bug_a_validator_prunes_above_blocks_that_are_gone_for_good`.
