# `backup` exited with 0 for a backup that did not restore

Found by the independent test of the operator's tools. A bit rotted in a block, or in `data/epochs`, before the first backup.

**Cause.** Only the blocks above the newest snapshot had to be whole. An unsound epoch or share only gave a warning.

**Fix.** A run still saves all that it can, and then exits with 1 for a hole among the unexpired blocks, an unsound boundary or last handover, an unsound share whose blocks it lacks, or a missing header that a share needs. A block counts only if a start would find it, and if its batches in earlier files are sound too. For that the index has each file's holes. A file with damage is read again by every run. Blocks below the lowest of which the node has anything are not missed.

**Test.** `a_backup_fails_until_it_has_a_sound_copy_of_a_block_that_had_rotted`, `rotten_epochs_fail_a_first_backup_and_one_restore_mends_them_all`.

**Cost.** The backup of a node that is still filling a gap exits with 1.
