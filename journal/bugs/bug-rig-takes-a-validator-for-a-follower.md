# The rig takes a validator for a follower after a removal

**Open.** It is a fault of the checker, and raises a false alarm.

**Found by** the independent test of handovers with a third down, once.

**How it showed.** `tollway-rig check` said that P1 was broken, since a node lacked a block. Restarted from its disk, that node served the block.

**Cause,** by reading. `Recorder::is_follower` compares a node's number with the size of the newest committee. After a removal, the highest validator's number is beyond that.

**Test.** None.
