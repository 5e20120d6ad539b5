# `export-state` left out a damaged last block, and said that there was none

Found by an independent tester. It broke O7.

**How it showed.** A payment was certified in a node's last block, and one bit of that block was flipped. The export knew "of no block above" the one before, and `join` accepted a genesis without the payment, in 3 runs of 3.

**Cause.** The newest file of the log is salvaged at each opening, which takes damage for a torn write and drops it. The export then took the last whole block for the last commit.

**Fix.** It reports the highest commit of which the log has anything: the record, or the edit that announces it. So it says that the block is left out, and `join` refuses that export unless told to by name.
A second tester zeroed the whole newest file, and the export was silent again: loading passes over a file with no sound record, or with a bad header. The export now refuses such a log and names the file.
The first tester found that a label that cannot be read stopped a node without naming the file. The message now names it, and says what to do.

**Cost.** The export reads the newest file twice. A file with no sound record has to be moved aside first, even if it is old, or a power cut tore its first write. Damage that takes both of those records of the last commit, or cuts the file short, still looks like a commit that never happened. Another node's export shows it.

**Open,** for a file that is deleted, or cut back to its header. A third tester showed that the export then exits with 0 and leaves out a certified payment, which is lost if no other node has it.
`data/headers` has the later headers, all but the last second's. Going by those is the fix to try. `known_bug_an_export_notices_that_the_log_has_been_cut_back_to_its_files_headers` shows it.

**Tests.** `no_flipped_bit_hides_the_last_commit_from_a_command_that_only_looks`, `a_command_that_only_looks_refuses_a_log_with_a_file_of_which_nothing_is_left` and `a_label_that_cannot_be_read_is_named`, in `crates/node/src/store/tests/loading.rs`.
