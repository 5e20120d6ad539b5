# Wiping validators one at a time lost certified transfers on every node

Found by an outside tester. It broke P1, D1 and O4.

**How it showed.** Each of four validators was wiped once the last said `voting`, as the guide allowed. Up to 21 of 25 certified payments were then on no node.

**Cause.** A wiped validator voted as soon as it had a snapshot, and fetched its old blocks afterwards. `HistoryMissing` ignored validators.

**Fix.** A validator that has lost data starts its engine only once it has no gaps, and `activity` counts the blocks down. So `voting` keeps its one meaning. It does not wait
for blocks that nobody supplies, nor while the chain stands still without it. [Recovery](../../docs/design/catching-up.md#gaps-in-history) has both rules. In those two cases it votes with `gaps` in its
status, the guide says to wipe no other, and `HistoryMissing` fires.

**Cost.** A wiped validator counts among the f for longer: a second for each 40 MB of history, or two hours for a day at 30,000 transfers a second. Small blocks are
bound by their number instead: an independent tester measured about 160 a second on one busy machine, which is 18 minutes for a day of them and over four days for a year. If one fault too many
happens meanwhile, the chain stands still for 2 s and four block intervals before it joins. The rest is computed.

A liar that offered blocks which only it had, and then did not supply them, held a vote back for 90 s. Each try at a gap that failed waited 8 s for any silent peer, and the tries ran one after
another. Now twelve take their first step at once, and only those that got something go on. The tester's run then took 66 s.

Two more ways to slow a refill have [their own entry](bug-slow-peers-hold-up-a-refill.md).

**Tests.** `a_wiped_validator_says_that_it_votes_only_once_its_history_is_back`. The two exceptions are in `a_wiped_validator_votes_before_its_history_is_back_if_the_chain_needs_it`
and `a_gap_that_nobody_can_fill_keeps_no_validator_from_voting`. The liar is in `a_liar_that_offers_every_gap_and_supplies_nothing_costs_a_round_only_one_failed_try`.
