# A slow `backup`, or two at once, left a useless one

Found by the independent test of history and backups, and that of backups to S3. Each run exited with 0, and the restored node proved no old payment.

**Cause.** Nothing checked that the snapshot and headers, which are copied first, still met the blocks. The only lock was on the node's folder, which two containers do not share.

**Fix.** `Inventory` checks that the headers link the newest block to the last backup's, and that the blocks reach it from the snapshot. If not, the run copies what has changed, up to six times, and then fails with the old backup in place. A folder is locked. In a bucket the first run to write the index wins, and the other fails and removes nothing.

**Test.** `a_backup_that_is_held_up_while_the_node_prunes_still_restores` and `a_backup_that_another_overtakes_fails_and_leaves_that_one_whole`.

**Cost.** A node that is still catching up may be refused.
