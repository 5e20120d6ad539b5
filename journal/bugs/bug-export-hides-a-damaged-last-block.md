# `export-state` left out a damaged last block, and said that there was none

Found by an independent tester. It broke O7.

**How it showed.** A payment was certified in a node's last block, and one bit of that block was flipped. The export knew "of no block above" the one before, and `join` accepted a genesis without the payment, in 3 runs of 3.

**Cause.** The newest file of the log is salvaged at each opening, which takes damage for a torn write and drops it. The export then took the last whole block for the last commit.

**Fix.** It reports the highest commit of which the log has anything: the record, or the edit that announces it. So it says that the block is left out, and `join` refuses that export unless told to by name.
A second tester zeroed the whole newest file, and the export was silent again: loading passes over a file with no sound record, or with a bad header. The export now refuses such a log and names the file.
The first tester found that a label that cannot be read stopped a node without naming the file. The message now names it, and says what to do.

A third tester deleted the newest file, or cut it back to its header, and the export was silent once more. A kill leaves empty files too, so the log cannot show that by itself.
The export now also goes by the highest header in `data/headers`. That file was written up to a second late, so a node now syncs each commit's header to it, beside the log's own sync, before it gives a certificate.
Two more testers made that file unreadable too, or zeroed its end, and the export was silent again. It now goes by the length of the file alone.

**Cost.** One more sync for each block, at the same time as the log's. The export reads the newest file twice. A file with no sound record has to be moved aside first, even if it is old, or a power cut tore its first write.
Junk at the end of `data/headers` makes it name blocks that never were, until that file is moved aside. A power cut can keep the header and lose the commit. The export then names a block that is committed, but that this node never certified. If both files are cut short or deleted, nothing is left to show it but another node's export.

**Tests.** `no_flipped_bit_hides_the_last_commit_from_a_command_that_only_looks`, `a_command_that_only_looks_refuses_a_log_with_a_file_of_which_nothing_is_left` and `a_label_that_cannot_be_read_is_named`, in `crates/node/src/store/tests/loading.rs`.
`an_export_notices_that_the_logs_files_were_cut_back_or_deleted`, which was `known_bug_an_export_notices_that_the_log_has_been_cut_back_to_its_files_headers`, `the_file_shows_how_far_the_chain_went_though_its_end_is_damaged`, and `a_commit_that_clients_may_have_heard_of_outlives_a_power_cut`.
