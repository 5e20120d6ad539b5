# Blocks that were gone for good stopped all pruning

Found by the independent test of suspected bugs. It broke O4 and R1.

**How it showed.** Every validator lost some blocks before their segment was sealed. The operators set `history.first_height`. No validator pruned again, so the disks filled.

**Cause.** That segment can never be sealed, and the log was pruned only from the bottom. To skip it would have deleted the only copy of the segment's other blocks.

**Fix.** The log can prune a range of heights. It knows the lowest block that needs each file as well as the highest, and removes a file only if both are in the range. Releasing and pruning run once from the bottom and once from `first_height`,
on the same conditions. Sealing a segment with a hole would have needed every validator to agree on which blocks are left.

The finder's script still shows the bug, since it waits for the lowest file to go, which is that only copy. On the same four validators the next file is pruned.

**Cost.** The unsealed blocks below the hole stay whole for good, with whatever shares their files. After a second loss, `first_height` names only the later hole, so what had not been pruned between the two stays too.

**Tests.** `a_validator_prunes_above_blocks_that_are_gone_for_good`, `pruning_above_a_gap_removes_files_and_costs_no_block_below_it`.
