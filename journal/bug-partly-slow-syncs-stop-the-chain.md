# Disks that were slow only at making files stopped the chain

Found by an independent tester. It broke R2.

**How it showed.** On all four validators, syncs of new or grown files took 400 ms to 2 s, as under a busy file system journal, while overwrites stayed quick. No block committed in 150 s. With every sync that slow, payments went on.
The disk was a model, and no real one was measured.

**Cause.** The leaders' bound goes by the median of the journal's last five syncs, and most of those were quick. Each view also makes a file, which was not timed. So every term was ended early.

**Fix.** If the journal's last two new files each took 250 ms or more, a sync counts as at least half of that time.

**Cost.** On such a disk the bound is as long as if every sync were slow, and so a stalling leader costs as much.

**Test.** `blocks_go_on_while_only_new_files_are_slow`.
