# A node that returned after its heights were pruned joined another chain, and served both as one ledger

Found by an outside tester. It broke R9 and P1.

**How it showed.** A follower held a payment, and was stopped. The validators went back to old disks, or began again and made a choice, and
pruned every height that it had. It took their snapshot, and called its payment `settled` while the payee's balance lacked it.

**Cause.** Before taking a snapshot a node showed its highest block to its peers, and went on unless one showed a conflict. A peer that had pruned
that height had only the proof of block 1, and after a choice not even that. A timeout also counted as an answer.

**Fix.** A fork begins only where validators start again, so each keeps the proof of the first new block after each start, and shows the last at or
below a pruned height. A quorum of validators has to answer before a snapshot is fetched. Under a choice no one early proof is believed. So a node
whose blocks predate the choice needs more than f validators to show its own highest block, and halts if more than f show conflicts.

An independent tester broke the first form twice. It stopped at the first quorum of answers, and so missed the one validator that had the proof. Now every
peer gets its second to answer, unless more than f show the node's own highest block. And validators that got their right disks back had no proof near the
fork. Now each also keeps its last block before a start, which is higher than the short branch and yet earlier, and holds a peer's block against these.

**Open.** With pruning on, a fork goes unseen if every validator that saw it begin has since been wiped, is out of reach or has started 1,024 times, or if the
node has only blocks that were proposed before the old disks were copied. Stopping whenever nothing proves the tie would also stop every validator that
returns from a long outage, which has to rejoin by itself. Having a wiped validator copy these proofs from its peers would narrow it, and was not built.
`known_bug_a_validator_knows_a_pruned_fork_though_no_peer_remembers_its_beginning` is expected to fail.

**Cost.** Up to a second before a snapshot is fetched, if a peer is silent. Two small synced files for each start, in `data/landmarks`. Without a quorum, a node catches up only by blocks. A node from before a choice
may need its folder moved aside, and so may a wiped one that is stopped while it replays those blocks. Speed was not measured.

**Tests.** `a_block_that_is_later_than_a_higher_landmark_is_answered_with_it_and_halts_the_node`,
`a_validator_knows_a_fork_whose_other_branch_has_pruned_every_height_they_share`, `a_validator_that_missed_the_choice_of_another_chain_does_not_join_it`,
`a_node_leaves_its_blocks_for_a_snapshot_only_once_a_quorum_has_compared_chains` and `a_peer_whose_height_is_pruned_here_is_shown_the_last_landmark_below_it`.
