# A validator that was started alone served no block, and export-state left files that the node could not open

Found by an outside tester. It broke O6 and O7.

**How it showed.** Alone on its `data/`, a validator gave 503 for every block and certificate. After root had run `export-state`, the node's own user could not start it.

**Cause.** Every read waited for the node to catch up, which takes a quorum. `export-state` opened the log for writing, which creates files.

**Fix.** A node that has not caught up serves the committed blocks on its disk, with their feed and certificates. It still rules nothing out, and gives no balance. `export-state`
reads through a view of the disk that drops every change. It does still mend a file's damaged header, in place, which changes no owner.

**Cost.** None known.

**Tests.** `a_validator_that_is_started_alone_serves_its_blocks_and_certificates` and `exporting_the_state_changes_no_file_of_the_node`.
