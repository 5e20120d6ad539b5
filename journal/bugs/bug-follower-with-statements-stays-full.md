# A follower with statements did not recover from a full disk

Found by the independent test of storage. It broke R28.

**How it showed.** The operator lowered `retention` and restarted. Blocks fell from 25 to 6 MB, statements rose from 38 to 58 MB, and the follower stopped at every start.

**Cause.** Deleting a line writes a mark, and frees nothing until a compaction. The marks took more room than the blocks had.

**Fix.** If lines are due to go while the disk lacks the room that a start wants, and [their marks would not fit](bug-statements-wiped-at-every-sweep.md), the statements are removed and written afresh from the blocks that are left. Those of listed accounts never expire, and so are never removed.

**Cost.** Statements answer `not_ready` until they are written again, and that repeats for as long as a sweep does not fit.

**Test.** `a_sweep_needs_room_for_the_lines_that_it_deletes_and_no_others`. No test of real processes fills a disk that far.
