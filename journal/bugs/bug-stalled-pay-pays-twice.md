# A `pay` that stalled while saving its new file paid a second time

Found by an independent tester. It broke C1.

**How it showed.** One run's sync of its new file took 4 s. The till ran the command again, which paid and exited with 0, and moved the file away. The first run then found the name free, and sent its own transfer.

**Cause.** A file gets its name only once it is synced, so until then nothing showed that a run had begun.

**Fix.** A draft's name now begins with a hash of the name that it is for. A run removes those drafts before it saves a certificate, so before any run can exit with 0. The stalled run then cannot name its file, sends nothing, and exits with 4.
A tester then did the same with the sync of a new folder, so the draft is now begun before any sync. That tester also read that the second run did not sync a folder which the first had just made, so that a power cut could take a sent payment's file. Each run now syncs every folder in the path. Nobody waits for a lock that a stalled run holds.

A run that is stopped before it has begun its draft cannot be told from the next payment under that name, and no program could tell it. Stopped before its first instruction, it wakes to the same
arguments, files and chain as a run that the till starts then for the next fare. That one must pay, so this one does. A till has to end such a run before it moves the file, or give each payment its own name. The guide says so.

**Cost.** Each payment lists its folder once, and makes a sync for each folder in its path. That was not measured.

**Test.** `a_run_that_stalls_before_its_file_has_a_name_saves_nothing_once_another_has_finished`, in `crates/cli/src/payments/record.rs`. `every_command_syncs_what_it_wrote_and_the_folders_that_list_it` has the folders. The order of the syncs has no test of its own: it was checked by delaying the first with `strace`.
