# Choosing one of two chains took the history from before the fork off the network

Found by an independent tester. It broke O6, D1 and D2.

**How it showed.** Validators pruned, three went back to old disks, and theirs was the only chain that could be chosen. After the recipe, a payment from long
before the fork was `pruned` on every validator and `not_ready` on the follower. No backup of the follower could be used.

**Cause.** A follower that was up is on the other chain. The recipe moved its folder aside, with the only copy of the blocks that both chains share, and a node
with the `choice` line refuses such a folder.

**Fix.** The recipe leaves that follower running, halted, until a new one has fetched the old blocks from it. Each is checked against the chosen chain's hashes.
The node says the same when it refuses the folder, and so does the runbook for `AbandonedChain`.

**Open,** if the chosen chain's own first blocks were pruned and no node has them. A second tester found that the new follower then never fetches the shared ones, since a gap is filled from its top down.
Nothing is deleted, and the halted follower goes on serving them: keep it. A fix would take the gap's headers from `data/headers`. It has not been tried.
`known_bug_a_choice_keeps_the_shared_history_though_the_chosen_chain_has_lost_its_beginning` shows it.

**Cost.** One more follower for a while.

**Tests.** `a_choice_keeps_the_history_that_only_the_other_chains_follower_has` follows the new recipe, which works with the old programs too. `after_a_choice_the_other_chain_is_reported_and_halts_only_the_node_that_has_it` demands the message.
