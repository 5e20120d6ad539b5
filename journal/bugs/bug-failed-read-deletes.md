# One failed read was taken for damage, and the only copy was deleted

Found by an outside reviewer. It broke D2 and O7.

**How it showed.** One I/O error as a follower started had a whole file of blocks pruned, and so did one flipped bit in its header. One on a running node gave a block up
until a restart. Two during `export-state` deleted both snapshots, and it then exported block 0 with exit code 0. Any error in the statements deleted them all.

**Cause.** Readers returned the same thing for a failed read as for a failed check, and what failed a check was removed.

**Fix.** Every read is tried three times. Beyond that nothing is removed: the store keeps trying what it could not read, and never prunes an unreadable file. A damaged
header is written again. A snapshot that cannot be used stays until a later one is saved. `export-state` opens the folder read-only, and fails if an unreadable file would
make its result older. Statements are only opened again after an error from the disk.

An independent tester found three more paths. A label that could not be read was replaced, and another network's folder then lost its files: now the node stops, and a damaged
label is replaced only if the records are this network's. The only snapshot was removed for a damaged manifest. And `export-state` stopped short, with exit code 0, at a block that
it could not read.

**Cost.** A file that stays unreadable takes up to 32 MiB until the operator removes it. Statements on a sector that stays bad need the operator too.

**Tests.** `a_label_that_cannot_be_read_is_not_replaced`, `the_only_snapshot_is_not_removed_for_a_damaged_manifest`,
`no_older_state_is_exported_in_silence_for_a_block_that_cannot_be_read`, `a_file_that_cannot_be_read_at_the_start_is_not_pruned_and_is_used_once_it_can_be`, `what_could_not_be_read_for_a_while_is_back_once_it_can_be`,
`a_snapshot_that_could_not_be_read_stays_until_a_later_one_is_saved`, `stray_names_and_a_damaged_header_cost_a_node_no_block` and `a_disk_that_refuses_is_not_taken_for_damage`.
