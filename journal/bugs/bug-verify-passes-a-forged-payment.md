# `tollway verify` exited with 0 for a forged payment that had another proof attached

Found by an independent tester. It broke C4.

**How it showed.** A saved payment's amount was changed, and a true proof of a validator's misbehaviour was appended as its last line. `verify` printed the conviction and exited with 0, which fools a script that reads the terms from the file.

**Cause.** The command guessed the kind of file, and checked only the part that it recognized. An export's proof with a `transfer` added passed too.

**Fix.** A file is a proof of misbehaviour only if no other object comes before it, and an export's proof only if it has no `transfer`. Anything else is checked as a payment.

**Cost.** None.

**Tests.** New cases in `a_fork_and_conflicting_votes_raise_alerts_and_leave_proofs_that_need_only_genesis` and `exported_accounts_verify_against_genesis_and_changed_ones_do_not`.
