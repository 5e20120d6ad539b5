# A stalled `pay --save` paid again after another user's run, or a move of the whole folder

It broke C1.

**Cause.** [The mark of a used name](bug-stalled-pay-pays-twice.md) lay only beside the file, so it moved with the folder. And it was closed to other users, since its name confirmed a guess at the terms.

**Fix.** A mark is named after a *seal*, a hash of the secret key and the terms, so other users may look for it. The file keeps the seal for `resolve` and `cancel`, which have no key.
The file's full path is also marked with the notes of unfinished payments: in the network's folder, or beside genesis and in the user's state folder.

| Option | Verdict |
|---|---|
| Compare the process's start with the folder's times | A start survives `exec`, so a script that makes the folder and ends in `pay` looks stalled every time |
| Derive the id from the name and the terms | The ledger holds an id for only a minute or two, and two tills with one name would share a payment |
| Let other users see a mark of the name alone | C14 lets a name be used again for other terms |

**What remains.** If the runs have only the file's folder in common, and that is moved, the stalled one sees just what a first run would. Any program that refused it would refuse every first run.
A file that 0.3.0 began has no seal, and gets no mark.

**Cost.** One or two more empty files for each payment, with their syncs, and one more listing of each folder. Not measured. A till that moves its folder away each night cannot reuse a path for equal terms.

**Tests.** `a_run_that_begins_after_its_payments_whole_folder_was_moved_sends_nothing` and `a_run_that_begins_after_another_users_payment_was_moved_sends_nothing`.
