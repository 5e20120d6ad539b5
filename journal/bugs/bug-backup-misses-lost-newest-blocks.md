# `backup` could exit with 0 for a node that had lost its newest blocks

Found when `a_first_backup_fails_if_the_node_has_lost_its_oldest_or_its_newest_blocks` failed once on crowded cores.

**Cause.** The backup looked only for the header of the block after its last. Of blocks that are committed together a node writes only the last one's header at once, so a node that stopped soon after may lack just that one.

**Fix.** Any later header shows the loss, unless the next one is there and is of another chain.

**Test.** That test now also empties those slots.
