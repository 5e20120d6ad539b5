# `restore` gave no headers to a node that had started

Found by the independent test of history and backups. Sealed payments could not be proved, and the next `backup` destroyed the only copy of the headers. Every command exited with 0.

**Cause.** A start makes an empty file of headers, and `restore` went by the name. `backup` took the length of that sparse file for its content.

**Fix.** Both commands merge the file slot by slot, so no sound header is replaced by an empty slot. `backup` requires that the node knows the backup's last block by its hash.

**Test.** `a_node_that_started_on_an_empty_disk_is_refused_a_backup_and_gets_its_headers_back`, and the seeded series `no_series_of_faults_loses_a_payment_that_was_backed_up` and `…_and_pruned`.

**Cost.** Each run hashes every header.

**A fault in the fix.** The independent retest found that a node once seeded from another's backup took that backup's blocks at every later restore. It also took the other's mark of whole headers, above its own last one. Any file of its own keeps the blocks out, and a copy that is cut short has no mark. The test is `a_node_that_has_blocks_of_its_own_takes_neither_anothers_nor_its_mark_of_whole_headers`.
