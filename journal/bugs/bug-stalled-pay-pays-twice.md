# A `pay` that stalled while saving its new file paid a second time

Found by an independent tester. It broke C1.

**How it showed.** One run's sync of its new file took 4 s. The till ran the command again, which paid and exited with 0, and moved the file away. The first run then found the name free, and sent its own transfer.

**Cause.** A file gets its name only once it is synced, so until then nothing showed that a run had begun.

**Fix.** A draft's name now begins with a hash of the name that it is for. A run removes those drafts before it saves a certificate, so before any run can exit with 0. The stalled run then cannot name its file, sends nothing, and exits with 4.
A tester then did the same with the sync of a new folder, so the draft is now begun before any sync. That tester also read that the second run did not sync a folder which the first had just made, so that a power cut could take a sent payment's file. Each run now syncs every folder in the path. Nobody waits for a lock that a stalled run holds.

A run that is stopped before it has begun its draft cannot be told from the next payment under that name, and no program could tell it. Stopped before its first instruction, it wakes to the same
arguments, files and chain as a run that the till starts then for the next fare. Release 0.3.0 let both pay. Now neither does: a name serves for one payment of given terms, for good, and C14 no longer promises otherwise.
Before a payment can have an outcome, its name and terms are marked in `.tollway-used-UID` beside its file. A new run begins its draft and then looks for that mark. So either it finds the mark, or the other run later removes its draft.
At first all users shared that folder, and an independent test found a private payment's terms from a mark's name in 400,000 guesses. Now each user has a closed one.

| Option | Verdict |
|---|---|
| Only tell users not to reuse a name | A till that merely moves the file would still pay twice |
| Keep a copy of the payment, and finish that | A till that does reuse the name would be told that its next fare was paid |
| Refuse every reuse of a name | A stalled run has the same terms, so other terms are harmless, and programs that reuse a name for them go on working |
| Free the name after exit code 3 | The fare may be signed anew under another name, and the stalled run then pays it too |
| Mark it in the network's folder | Runs that share the file need not share that. It would outlast a move of the file's whole folder, which the mark beside it does not |

**Cost.** Each payment lists its folder once, and makes a sync for each folder in its path. It also leaves one empty file, and syncs that. None of it was measured.

**Test.** `a_run_that_begins_after_its_payments_file_was_moved_sends_nothing`, and
`a_run_that_stalls_before_its_file_has_a_name_saves_nothing_once_another_has_finished`, in `crates/cli/src/payments/record.rs`. `every_command_syncs_what_it_wrote_and_the_folders_that_list_it` has the folders. The order of the syncs has no test of its own: it was checked by delaying the first with `strace`.
