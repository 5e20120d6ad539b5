# A stalled run put an expired payment over the next one

Found by the independent test of the clients. It broke C1, C13 and C14, and was in no release.

**How it showed.** A run stalled as it gave a provisional file its fee. `resolve` exited with 3, and the till used the name for the fare's next payment. The run woke and replaced that file, so a paid fare was called unpaid, and paid again.

**Cause.** It relied on the file's lock. A run that exits with 3 takes none, and only removes drafts.

**Fix.** The draft is begun before the file is read.

**Cost.** None.

**Tests.** `a_run_that_stalls_while_it_confirms_saves_nothing_once_the_payment_is_called_unpaid`.
