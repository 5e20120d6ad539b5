# Choosing one of two chains took the history from before the fork off the network

Found by an independent tester. It broke O6, D1 and D2.

**How it showed.** Validators pruned, three went back to old disks, and theirs was the only chain that could be chosen. After the recipe, a payment from long
before the fork was `pruned` on every validator and `not_ready` on the follower. No backup of the follower could be used.

**Cause.** A follower that was up is on the other chain. The recipe moved its folder aside, with the only copy of the blocks that both chains share, and a node
with the `choice` line refuses such a folder.

**Fix.** The recipe leaves that follower running, halted, until a new one has fetched the old blocks from it. Each is checked against the chosen chain's hashes.
The node says the same when it refuses the folder, and so does the runbook for `AbandonedChain`.

A second tester found that the new follower never fetched the shared blocks if the chosen chain's own first ones had been pruned. A gap was filled only from its top down, each header proved by its
child or by a finalization, and below a choice no finalization is trusted. Such a gap is now also filled from its bottom up (`Upkeep::fetch_shared_headers`). A peer's headers are taken, with their
finalizations, for as long as they equal those in `data/headers`, which hashes tie to the chosen chain.

**Cost.** One more follower for a while. While a gap below a choice stays, each try at it makes one more fetch, which fails. Not measured. If the last shared blocks were committed only through a
descendant on the other chain, the new follower has them but no certificate for them, until the chosen chain's next blocks turn up.

**Tests.** `a_choice_keeps_the_history_that_only_the_other_chains_follower_has` follows the new recipe, which works with the old programs too. `after_a_choice_the_other_chain_is_reported_and_halts_only_the_node_that_has_it` demands the message.
`a_choice_keeps_the_shared_history_though_the_chosen_chain_has_lost_its_beginning`, once a `known_bug_` test, runs the second case, and
`after_a_choice_just_the_shared_blocks_are_taken_from_a_holder_of_the_other_chain` tries it with the fork at several heights.

A tester who read that last fix saw that a liar could serve the last few shared headers without their finalizations, which no descendant makes up for below a gap. A node now looks below one gap each second, and asks for those again,
at the cost of a request a second if nobody has them: `the_last_blocks_below_a_gap_get_their_proofs_however_few_came_without`.
