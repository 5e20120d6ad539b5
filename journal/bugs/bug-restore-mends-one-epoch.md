# `restore` mended only the first of several damaged epochs

Found by the independent test of the operator's tools. It exited with 0, and `export-state` then failed.

**Cause.** Each epoch is checked by the one before, and only the node's own were known.

**Fix.** Both commands, and a start that installs files, first learn the epochs of the node and the backup together.

**Test.** `rotten_epochs_fail_a_first_backup_and_one_restore_mends_them_all`.

**Cost.** Each run reads the backup's files of epochs once more.
