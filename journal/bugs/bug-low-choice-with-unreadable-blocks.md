# Validators signed too low a `choice` while their newest blocks could not be read

Found by an independent tester. It broke O6 and P1.

**How it showed.** The `choice` line named block 8 of 30 by mistake, and on all four validators the newest files of blocks gave I/O errors for the first 4 s of a start. None refused, and they certified a second chain.

**Cause.** The check went by the blocks in the log's index and by the snapshots.

**Fix.** It goes by the last header in `data/headers` too, which is synced with each commit.

**Cost.** None. If that file and the blocks are both unreadable, the node knows no more than a wiped one.

**Test.** `too_low_a_choice_is_refused_though_the_later_blocks_are_missing`.
