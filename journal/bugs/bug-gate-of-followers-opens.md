# A gate that listed only followers, or one node, opened for blocked cards

**Found by.** The review of the tally of refusals, and the independent test of gates, before any release had it.

**How it showed.** At protocol version 7 such a gate got `Unknown` for every empty or frozen card, and so decided offline. 0.4.0 had declined them.

**Cause.** From that version only signed refusals counted, and followers have no key. And a decline took two nodes, even where only one can be reached.

**Fix.** Unsigned refusals count once nothing listed can still contradict them, at every version. [The design](../counting-refusals.md) has the rule and its cost.
A gate that lists one address takes the word of the only node that it finds there. `gate.py` also refuses a card whose `Unknown` calls it blocked.

**Cost.** A gate whose one address always leads to a liar turns sound cards away, as with 0.4.0. So does `gate.py` when a liar has refused and the payment misses its deadline.

**Tests.** `a_liar_that_has_the_gates_connection_turns_none_of_many_riders_away`, `test_a_gate_that_reaches_one_node_refuses_an_empty_card`, `a_gate_that_lists_only_followers_or_one_node_declines_an_empty_card`, `a_liar_that_signs_nothing_under_two_names_declines_nothing_beside_a_slow_node`
and `a_liar_that_signs_nothing_declines_nothing_by_answering_first_behind_two_balancers`.
