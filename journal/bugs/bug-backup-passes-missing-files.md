# `backup` exited with 0 though the node had lost whole files

Found by the independent test of the operator's tools. It broke O14, D10 and P8.

**How it showed.** Before its first backup, a node lost its oldest or newest file of blocks, a share of pruned blocks, or a file of `data/epochs`. `backup` exited with 0, and the restored node could not prove or export its payments.

**Cause.** It looked for holes only between the lowest and the highest block that it had copied.

**Fix.** The lower end comes from the `retention`, `first_height` and the validator's seats, including those that a joiner inherits, which a first fix missed. A header beyond the last block shows that the newest are lost. Each change that a block records needs its file.

**Cost.** `backup` exits with 1 for a node that is still fetching its history or its shares, or that has not run since a power cut took its last commit. It takes a second longer to fail.

**Tests.** The four whose names begin with `a_first_backup_fails_if`.

**A related suspicion, by reading.** `data/headers-set-aside` is in no backup. A file goes there only because it cannot be opened, so it could not be copied either. Once it opens, the node fills `data/headers` from it, and the backup keeps every header that it ever had.
