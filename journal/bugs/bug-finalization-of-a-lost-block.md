# Nodes stop short of the last block that is left, if one knows of a later block that is lost

It breaks O6, and needs more than f lost disks. No answer is wrong.

**How it shows.** Three of four validators go back to old disks. The fourth had heard the finalizations of their last blocks, and not the blocks. The three never fetch the blocks that the fourth does have,
so the operators cannot choose its last one.

**Cause,** by reading. A node catches up towards the highest finalization that anyone shows it, and traces the headers down from there. Nobody has the first of those, and it never tries a lower target.

**Open.** A lower target is a new rule for catching up, which every node runs all the time. A new genesis from the survivor's export keeps the same blocks.

**Tests.** `known_bug_restored_validators_fetch_the_blocks_of_a_survivor_that_knows_of_a_lost_one`, and its control, `restored_validators_fetch_the_blocks_that_a_survivor_has`.
