# A backup or a restore mixed two chains

Found by the independent test of history and backups, and that of suspected bugs. No node started on the result, and nothing said so before.

**Cause.** `backup` never asked whether the node was on the backup's chain. `restore` installed whatever an interrupted restore had left, from any backup.

**Fix.** Both compare the headers, and each file's last block with them. `backup` refuses another chain, and `restore` takes only its shares. A restore installs only the files that it has itself checked against the index.

**Test.** `neither_a_backup_nor_a_restore_mixes_two_chains` and `a_restore_installs_nothing_that_an_interrupted_one_of_another_backup_left`.

**Cost.** After a choice, a backup that holds abandoned blocks needs a new place.
