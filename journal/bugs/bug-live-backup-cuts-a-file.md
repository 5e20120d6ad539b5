# A snapshot of a running follower, copied into `data/`, cut the newest file of blocks short

Found by an independent tester. The guide says to stop a follower for a backup, so it broke no promise, but it also said without condition that a restore keeps what `data/` held.

**How it showed.** After such a restore, a payment that validators had pruned was on no node.

**Cause.** The backup had the beginning of the file that was being written, under the same name, and the copy replaced the whole file with it. No program of ours runs at that moment.

**Fix.** The guide says to restore such a backup with `cp -an`, which replaces nothing.

**Cost.** None. It has no test in the project, since nothing but the recipe changed. The tester's case was run again with that command.
