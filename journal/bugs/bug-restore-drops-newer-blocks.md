# One bad sector made `restore` take away a file's newer blocks

Found by the independent test of backups. It broke P8, D10 and D16.

**How it showed.** The backup had the first part of a file of blocks. `restore` exited with 0, and four payments that the node had proved were left only in `data/set-aside`.

**Cause.** It took a failed read for an empty file, so the shorter copy replaced it.

**Fix.** It reads around bad sectors, and unites the rest with the backup's copy. If anything beyond the end of that copy cannot be read, the file stays and `restore` exits with 1.

**Cost.** Such a file is mended only once it reads well, or is moved aside.

**Tests.** `a_restore_leaves_a_file_that_it_cannot_read_and_that_has_grown_since_the_backup`.
