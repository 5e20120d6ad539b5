# With two liars on full cores, an outage's backlog never cleared

Found by an outside reviewer. It broke P6.

**How it showed.** `faults --seed 11019 --validators 10 --k 1 --rate 5000 --seconds 60 --liars 2 --lie bury`, on 8 cores, starved up to 42,496 fares in 7 runs of 11.

**Cause.** There were [three](forwarding.md#a-broken-promise-and-its-three-causes): junk was checked at full pace however far the budget fell, long batches took more than an equal part, and forwarders made copies when blocks were late.
Two things hid it. `bury` and `scatter` liars dated a batch that replaced an expired one under a lifetime after it, which proves a fork, and so got their lanes closed. And a load signed expired payments again without counting them.

**Fix.** The three causes were fixed with the change to long terms. Those liars now date such a batch as an honest gateway does, and only the ones behind it expire early. The last line of a report has `expired=`.

**That did not cure it.** With the lanes open the command broke P6 in **6 runs of 6**, by 23,694 to 42,322 fares, and we stopped short of twelve. The 8 cores ran nothing else, but the host took about 5 to 35% of their time.
The outage leaves a backlog that needs about 8,000 a second, and they ordered about 5,000. With two harmless liars they ordered about 7,000. That run kept P6, though only because a slow restart left fewer fares owed: 13,803 expired in it too.

**Tried, and undone.** A lane may become ready five times as fast as full blocks take it, so most junk was checked only to expire. Checks took 1.9 cores and execution 1.2, where with harmless liars they took 0.8 and 2.2.
We tried checking no lane deeper than two cuts would take it, once two budgets were ready.
In one pair of dev builds, checks went from 1.7 cores to 1.3 and execution from 1.15 to 1.5, and 32,147 fares were starved against 51,171.
**Release builds with it still broke P6 in 2 runs of 2,** and no gain showed. One starved 61,355 fares while the host took 22 to 44% of the cores. The other starved 42,220, of 165,418 checks where the others had about 105,000,
while it took under 6%. That one ordered about 4,500 a second in the ten seconds after the restart, and 7,000 later. So the host is not the whole cause, and why those seconds are slow was not found.
The rule could also hold up an honest lane that was using idle room, and liars might have escaped it through repairs. With no gain to show for that, it was taken out.

**Since then** blocks count only what they admit, so junk takes no room in them, and `a_lane_of_junk_starves_no_client_whose_rate_the_network_carries` passes. Validators also [verify fewer signatures](vouching.md#junk).

**Open.** Junk still takes cores. With both changes, on 6 quiet cores with IFMA, the command broke P6 in 4 runs of 4, by 17,323, 9,941, 686 and 3 fares. Before them one run starved 21,254, and on 8 such cores none.
Whether 6 cores carry this load without junk was not tried. Four do not.
`known_bug_junk_that_no_cut_can_reach_before_it_expires_is_not_verified` shows one way in which junk wastes cores. It does not show the starving, since the simulation charges a check the same whatever its size.

**Tests.** `under_a_small_budget_a_lane_is_checked_and_made_ready_no_faster_than_an_honest_one_sends`, `under_a_small_budget_the_longest_batches_get_a_lane_little_more_than_its_equal_part`,
`while_a_block_is_late_nothing_is_taken_back_and_no_lane_is_sent_a_copy`, `a_row_that_was_signed_again_and_then_certified_still_counts_as_expired`. The joint lies' tests now demand that nothing expires, and that these liars' lanes stay open.
