# `backup` copied damage, and never mended its own

Found by the independent test of history and backups, and that of suspected bugs. A share that was cut to nothing replaced the backup's sound copy. A damaged part of the backup stayed damaged, though the node had the file.

**Cause.** A new length or time was taken for new content, and a part's name for a sound part.

**Fix.** Each file is read once, checked in memory, and sent from those bytes. An unsound file never replaces a sound one. Two copies of a file of blocks are united record by record. Each run reads every part back, sends the damaged ones again, and exits with 1 if it cannot. `restore` mends a node's files by the same rules.

**Test.** `damage_to_a_nodes_files_stays_out_of_its_backup_and_a_restore_mends_it` and `a_backup_mends_its_own_damaged_parts_and_fails_where_it_cannot`.

**Cost.** Each run reads the whole backup, unless given `--no-read-back`. That is off by default, since rot changes no length. The largest file must fit in memory. Both commands need `accounts.keys`, to check snapshots.

**A fault in the fix.** The independent retest found that a damaged file of blocks in a backup of format 1 failed every later run, since its heights were never known. It leaves once the node has removed it and the backup lacks no block that it must keep. The test is `a_damaged_file_of_format_1_leaves_the_backup_once_that_lacks_no_block`.
