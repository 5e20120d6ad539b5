# A flipped bit in a backup's index went unnoticed

Found by the independent test of the operator's tools. With one bit flipped in a file's name, `restore` exited with 0, and no block of that file could be read.

**Cause.** The name holds the salt of the file's records. The index had no checksum, and a file that failed its check was installed in silence.

**Fix.** The index begins with a checksum. One that fails it is still used, since it may be the only backup: `restore` gives back what is sound and exits with 1, and `backup` examines every file again and writes a sound index. In an earlier index, which has none, a file that was sound and no longer is counts as damaged. A file of blocks with no sound record is not installed.

**Test.** `a_wrong_name_in_the_index_fails_a_restore_and_the_next_backup_mends_it`.

**Cost.** 78 bytes.
