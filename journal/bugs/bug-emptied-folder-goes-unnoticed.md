# A validator whose `data/` was emptied went on certifying

It broke D3, D9 and R12. With all four emptied, a payment was certified 30 s later, and no node had it after a restart.

**Cause.** The log, the headers and the votes are files that stay open. A file with no name takes writes and syncs as any other does.

**Fix.** Two checks, and either stops the node.

- Before each write to such a file, and after each sync, its path must lead to the same inode, which must be no shorter than what was written. A vote waits for its sync, so none is sent for a write that began after the loss.
- Twice a block, `data`, `data/blocks`, `shares` and `progress` must be the folders that they were, and must still have a file if they had one. That covers a chain that stands still. The note of the last vote is checked at each write too.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| Only the timer | A block can be certified between two looks |
| The open file's count of links | It misses a rename, a changed link and a mount |
| inotify | Its events come later than the write, and it is Linux's alone |
| A marker file in each folder | `rm *` leaves a hidden one, and copying in a leaver's `shares/` would replace a visible one |
| Looking on a thread for disk work | The hop costs more than the look. An open file keeps its path in the kernel's cache |

**Cost.** Two `stat` calls for each synced write. One took 3.3 µs, measured from Python. The effect on a commit was not measured.
An emptied or absent `shares/` used to be made again in place, and now costs a restart. In return, shares are no longer rebuilt onto the disk below a volume that has gone. Losing only some shares stops nothing, as before.

**The first form** counted any file, so `touch shares/x; rm shares/x` stopped a validator that had no share yet. In `shares` and `progress` only the node's own names now count. See `a_file_that_is_not_the_nodes_comes_and_goes_and_stops_nothing`.

**Not noticed.** The removal of closed files alone, such as old blocks or snapshots. That is damage, which the node finds when it reads.

**Tests.** `operating/own_folders.rs`. Real mounts were tried by hand: `umount -l`, and a mount on top, of each of the three folders. With blocks of 500 ms the node noticed after 74 to 253 ms, and wrote nothing into the wrong folder.
