# `backup` exited with 0 for what could not be restored

Found by the independent tests of libraries, of backups and of daily use. It broke D30 and D32.

**How it showed.** A store acknowledged a part and kept it damaged. A node's `data` was not mounted, and its backup had no files. A backup went into the node's own `data`. Each run exited with 0.

**Cause.** A part counted as sound once its write returned. A folder that was not there counted as empty, and an empty node lacks nothing. Nothing compared the place with the node's folder.

**Fix.** Only a read makes a part sound, or its listed length with `--no-read-back`. If one fails, the pass is made again from the earlier index, so no sound entry gives way to a damaged one. The new index is read back before any older copy is removed. In a folder, these reads avoid the page cache.
A node with no block is refused, and so is a place in its folder or in what `data`, `shares` or `progress` link to.

**Cost.** A run reads what it has sent, and holds its index twice in memory.

**Tests.** All in `crates/cli/tests/operating/backup_faults/places.rs`.
