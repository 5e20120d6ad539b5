# A node that returned after its heights were pruned joined another chain, and served both as one ledger

Found by an outside tester. It broke R9 and P1.

**How it showed.** A follower held a payment, and was stopped. The validators went back to old disks, or began again and made a choice, and
pruned every height that it had. It took their snapshot, and called its payment `settled` while the payee's balance lacked it.

**Cause.** Before taking a snapshot a node showed its highest block to its peers, and went on unless one showed a conflict. A peer that had pruned
that height had nothing to show. Finding no conflict was taken for proof.

**First fix, since removed.** Validators kept the proofs of the blocks around each of their starts. An independent tester broke that twice, and it still missed a fork
if those who saw it begin were wiped or out of reach, or if the node had only blocks proposed before the old disks were copied. Under a choice it also left a wiped node
stuck, if that was stopped while it replayed the chosen chain.

**Fix.** Every node keeps every header for good (`sync/lineage`). Before it leaves a gap above its own blocks, it follows the hashes from the snapshot down to them. They
match, or it halts, or nobody has the headers and it waits and says so. That needs no quorum and believes nobody, so it works the same under a choice. A wiped validator
has the headers back before it votes, so wiping one after another loses none.

**Cost.** 302 bytes a block on every node, for ever: 52 MB a day at 500 ms. One write a second and one sync in 5 s. A returning node fetches 271 bytes for each block that it skips, 1,024
to a request, and does so twice: to compare, and to keep. A node whose peers have all lost those headers has to be wiped, as does one that returns to peers which pruned them under an older program.
The request `Ancestors` replaces `Proof`, and `data/headers` replaces `data/landmarks`. These figures are computed. Speed was not measured.

**Tests.** `a_validator_joins_no_pruned_fork_though_no_peer_remembers_its_beginning`, which was `known_bug_a_validator_knows_a_pruned_fork_though_no_peer_remembers_its_beginning`,
`a_validator_knows_a_fork_whose_other_branch_has_pruned_every_height_they_share` and `a_validator_that_missed_the_choice_of_another_chain_does_not_join_it` run real processes.
`a_node_leaves_its_blocks_for_a_snapshot_only_if_hashes_lead_from_it_to_them` has forks that no view or time gives away, and `blocks_from_before_a_choice_are_tied_to_the_chosen_chain_by_their_hashes` the stuck node.
