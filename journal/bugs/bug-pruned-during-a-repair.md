# A node that prunes nothing said `pruned` of transfers in a block that it was repairing

Found by an independent tester. It broke D2.

**How it showed.** One bit of an old block was flipped on a busy follower. A look-up of 8,000 old transfers got `pruned`, which is not retryable, for the 20 in that block. The next request got their certificates.

**Cause.** A missing block counted as one to be fetched only if the node had a gap just before the search or just after it. The search itself found the damage, and the block was back before it ended.

**Fix.** `pruned` is said only if a block below those that the node has to keep could hold the transfer (`Retention::search`). To go by the expiry alone would have been wrong: a transfer whose lifetime
spans a follower's `first_height` would be `not_ready` for ever. Such a transfer is `pruned` if it is not found, no gap shows, and the store found no damage during the search.
The first fix lacked that last condition, so the fault remained in the lowest blocks that a node keeps.

**Cost.** None.

**Tests.** `a_block_that_is_lost_and_repaired_during_a_search_is_not_called_pruned`. `a_transfer_that_could_be_on_either_side_of_the_first_height_is_called_pruned` guards the other side.
