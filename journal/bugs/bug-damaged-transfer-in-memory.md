# A repaired node served a transfer that was damaged in memory

Found by an independent tester. It broke R7, A7, A8 and A15.

**How it showed.** A bit of an amount flipped after its batch was checked. The node diverged and repaired its state, and its feed then gave 119,857 for 54,321.

**Cause.** The store keeps recent blocks decoded in memory, and nothing checked them again. Statement lines had no check either until their database wrote them to a table.

**Fix.** The feed, blocks, receipts and the statements' writer compare each transfer that they use with its leaf in the batch's tree, and read the block from disk if one differs. A repair empties the cache. Each new statement line has a checksum over its key and value.

**Cost.** One hash for each transfer that is served or entered, and for all of a block when a page is filtered by account. That was not measured. A line is 3 bytes longer. A flip in a line's key, in memory, can still move it out of its statement. It is noticed only when the line is read under its new key.

**Tests.** `a_transfer_that_is_damaged_in_memory_is_read_from_the_disk_again` and `a_line_that_has_changed_inside_the_database_is_damage`.
