# A gate that listed only followers opened for blocked cards

**Found by.** The review of the tally of refusals, and the independent test of gates, before any release had it.

**How it showed.** At protocol version 7 such a gate got `Unknown` for every empty or frozen card, and so decided offline. 0.4.0 had declined them.

**Cause.** From that version only signed refusals counted, and followers have no key.

**Fix.** Unsigned refusals count once nothing listed can still contradict them, at every version. [The design](../counting-refusals.md) has the rule and its cost.

**Tests.** `a_gate_that_lists_only_followers_declines_an_empty_card_even_with_one_of_them_down`, `a_liar_that_signs_nothing_under_two_names_declines_nothing_beside_a_slow_node`
and `a_liar_that_signs_nothing_declines_nothing_by_answering_first_behind_two_balancers`.
