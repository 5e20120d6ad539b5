# Damage that only `backup` read was never mended, and raised no alert

Found by the independent tests of backups and of suspected bugs. It broke O9 and O14.

**How it showed.** With a flipped byte in an empty block, `backup` failed for good, and the manual's cure changed nothing. After a wipe, backups could fail for days without `BackupOverdue`.

**Cause.** A node finds damage by reading, and `export`, which the cure ran, skips empty blocks and most of a share. The time of the last backup was in `data/`, and without it the metric was no number.

**Fix.** `backup` leaves the marks by which the node remembers damage itself, so the next start reads those blocks and shares, and fetches them again. A run that fails notes the time 0 if there is none, so the alert fires.

**Cost.** The backup's unit may write in `shares`.

**With no backup.** A node read its old whole blocks only when asked. It now reads up to 1,024 of them, or 16,384 transfers, each minute, and more often if it would not get round in 30 days, with a fifth of a thread at most:
`damage_that_nobody_asks_about_becomes_a_gap`. A note that root left on a new volume was closed to the node, and is now replaced: `root_restores_to_a_new_volume_only_once_that_is_the_nodes`. A backup that never starts raises no alert.

**Test.** `damage_that_only_a_backup_reads_is_mended_at_the_next_start_and_is_overdue_until_then`.

**Later.** The independent test of this fix zeroed the start of an old file, so that ten blocks left no trace in it. Only the last of them was marked, and the backup failed for good.
Marks now reach to the file's sound neighbours: `blocks_that_left_no_trace_at_the_start_of_a_file_are_mended_too`. Below a node's lowest sound block they still reach only one block.
