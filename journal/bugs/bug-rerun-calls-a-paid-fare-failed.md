# A rerun of `pay` said "failed" of a payment that had been made

Found by an independent tester. It broke C1.

**How it showed.** The first run was killed after it had sent. The second could not read, parse or sync the file, and exited with 1. A till that took that for unpaid charged again under a new name, and the payee got 500 for 250.

**Cause.** Exit code 4 was attached to errors one at a time, and those before the network was asked had none.

**Fix.** If the file may exist, every failure of `pay`, `open` or `resolve` that has no code of its own exits with 4. A file that holds another payment gives 1 only if its signature shows it undamaged.
The help and the guide say that only 3 allows a saved payment to be signed anew.

**Cost.** Some mistakes, such as a wrong `--dir` beside a saved payment, exit with 4 where they exited with 1.

**Test.** `a_saved_payment_that_cannot_be_finished_is_in_doubt_and_not_failed`.
