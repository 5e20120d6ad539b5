# Disks that were slow only at making files stopped the chain

Found by an independent tester. It broke R2.

**How it showed.** On all four validators, syncs of new or grown files took 400 ms to 2 s, as under a busy file system journal, while overwrites stayed quick. No block committed in 150 s. With every sync that slow, payments went on.
The disk was a model, and no real one was measured.

**Cause.** The leaders' bound goes by the median of the journal's last five syncs, and most of those were quick. Each view also makes a file, which was not timed. So every term was ended early.

**First fix.** If the journal's last two new files each took 250 ms or more, a sync counts as at least a third of that time, since making a file takes three. With such syncs of 400 ms to 1 s, 37 or 38 payments of 40 then went through. Those runs counted a half, which a second tester showed to be too much for a disk that is slow throughout.

**Cost.** On such a disk the bound is as long as if every sync were slow, and so a stalling leader costs as much.

**That was not enough.** With such syncs of 2 s the chain limped, and with 3 s it made no block in 200 s. While it stood still, [the disk was timed again](bug-long-bound-after-slow-disks.md) by an overwrite, which is quick, and the bound fell.

**The real fix.** [The journal makes no file for each view](../vote-journal.md), and the timing of new files is gone.

**Tests.** `blocks_go_on_while_only_new_files_are_slow` and `blocks_go_on_while_only_new_files_are_very_slow`.
