# `backup` deleted a saved slice, and passed an open block that was damaged

Found by the independent test of backups. It broke D13, D24, D30 and D31.

**How it showed.** A node with a `retention` lost a file that had only the open block's slice. The next backup deleted its own copy, and exited with 0. It also exited with 0 if a certified payment in the open block was flipped or cut off.

**Cause.** The index knew only whole blocks. A file with no known heights counted as pruned. `data/open` was not copied.

**Fix.** The index has each file's slices and proofs, and the backup has `data/open`. A file leaves only once its slices' blocks are whole elsewhere, and one with no known heights only if the backup lacks nothing. A node that lacks the backup's last slice is behind it. See [how far a folder reaches](../how-far-a-folder-reaches.md).
The same reading showed that a block passed as whole if the earlier file with its batches was cut short or gone. Now it does not.

**Cost.** The first run on an older backup reads its files of blocks once more, even with `--no-read-back`.

**Tests.** `a_backup_keeps_the_open_block_whatever_befalls_the_node` and `after_harm_to_any_file_a_first_backup_has_the_open_block_or_fails`.
