# The runbook could not free a full disk, a stray name stopped every start, and a failed removal was ignored

Found by an outside reviewer. It broke R1, R2 and O4.

**How it showed.** With a lower `retention`, five starts of five failed on the full disk. `lost+found` in a folder of `data/` gave "partition corrupt". A file that could not be
unlinked was taken for gone.

**Cause.** Opening the log wrote to it, and pruning waited for new blocks. The runtime refuses a folder with any name that is not its own, and reports every failed unlink as a missing file.

**Fix.** The log is loaded without a write, and a node with under 256 MiB free prunes before it starts writing. Stray names are passed over. A removal has failed if the file is still listed.

**Cost.** A validator that starts short of room, with blocks that no follower holds, does not vote or answer clients until a follower has fetched them. It may have the only copy.

An independent tester broke the first version, which only asked the followers and gave up. If a follower's outage had filled every validator's disk, none could serve it
without writing, and none could prune without it. Now such a validator announces its last finalization and serves its blocks to followers until it has room.

Another tester broke that with a follower whose own disk had died. Its replacement needed a snapshot, which such a validator did not serve, and would not fetch old blocks before
validators had said where the chain is. Now they serve their snapshots and headers too, and a follower fills its gaps once it has reached the latest finalization that it knows.
A third found that validators could still wait, for a block that nobody had: its commit had outlasted it, in the next file of the log, and was taken for the lowest block to hand over.
A fourth found the same for a hole higher up, in a validator that had been away. Now only blocks that a validator has can hold it back.

**Tests.** `validators_with_full_disks_hand_their_blocks_to_the_follower_and_then_go_on`, `…_to_a_new_follower`, `…_to_a_follower_from_an_old_backup`, `a_commit_that_outlasts_its_pruned_block_is_not_the_lowest_block`,
`a_validator_holds_nothing_for_a_follower_on_account_of_blocks_that_it_lacks_itself`,
`a_log_can_be_pruned_on_a_disk_that_takes_no_write`, `a_file_that_a_full_disk_left_without_its_header_does_not_stop_the_loading`,
`stray_names_and_a_damaged_header_cost_a_node_no_block` and `a_file_that_is_still_there_was_not_removed`.
