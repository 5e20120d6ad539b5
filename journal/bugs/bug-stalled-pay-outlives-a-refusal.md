# `pay` said "nothing changed" while a stalled run could still pay

Found by an independent tester. It broke C1.

**How it showed.** Two runs for one file overlapped on a disk whose syncs took over 10 s. The first named the file, found its transfer expired, and exited with 3. The till removed the file and signed anew.
The second run then woke, found the name free, and paid too.

**Cause.** [Other runs' drafts](bug-stalled-pay-pays-twice.md) were removed before exit code 0, but not before 3.

**Fix.** They are removed before 3 too. If that fails, the exit code is 4.

**Cost.** A refused payment lists its folder once.

**Test.** `a_run_that_is_still_saving_sends_nothing_once_another_has_called_the_payment_unpaid`.
