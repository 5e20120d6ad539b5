# After a lost `data/`, `backup` deleted unexpired blocks

Found by the independent test of history and backups. The backup of a follower with a retention of seven years went from 2.4 MB of blocks to 0.4 MB while the node refilled.

**Cause.** Under any retention, a file that the node lacked counted as pruned.

**Fix.** The index says which heights each file holds. `Inventory` releases a file on the node's own conditions, judged by what the backup holds: expired by time and by count, below the last snapshot, with no batch that a kept file needs, and for a validator in a sound share.

**Test.** `blocks_that_a_node_has_lost_stay_in_its_backup_until_they_expire`, and the table in `a_file_of_blocks_is_spent_once_it_has_expired_and_the_backup_can_do_without_it`.

**Cost.** The index has format 2, which 0.2.0 refuses. Format 1 is still read. Blocks that a wiped node fetches again are in the backup twice until they expire.
