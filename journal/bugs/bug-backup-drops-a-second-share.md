# `backup` dropped a second share that the node had lost

Suspected by one independent test of backups, and reproduced by the next. It broke D13 and P8.

**How it showed.** One of four validators was down, so the others kept both shares. One lost a second share, and its next `backup` deleted that too. Restored and alone, it no longer proved the payment.

**Cause.** A second share left the backup whenever the node had only the first, as if it had been dropped.

**Fix.** Nothing on the disk tells the two cases apart, so a sound second share stays.

**Cost.** A segment that is backed up while it has both shares takes twice the room there for good. `restore` brings that share back, and the node drops it again.

**Test.** `only_a_share_that_the_node_has_replaced_by_a_sound_one_is_spent`.
