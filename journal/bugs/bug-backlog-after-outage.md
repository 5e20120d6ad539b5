# With two liars on full cores, an outage's backlog never cleared

Found by an outside reviewer. It broke P6.

**How it showed.** `faults --seed 11019 --validators 10 --k 1 --rate 5000 --seconds 60 --liars 2 --lie bury`, on 8 cores, starved up to 42,496 fares in 7 runs of 11.

**Cause.** There were [three](../forwarding.md#a-broken-promise-and-its-three-causes): junk was checked at full pace however far the budget fell, long batches took more than an equal part, and forwarders made copies when blocks were late.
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

**Since then** blocks count only what they admit, so junk takes no room in them, and `a_lane_of_junk_starves_no_client_whose_rate_the_network_carries` passes. Validators also [verify fewer signatures](../vouching.md#junk).

**Junk still took cores.** With both changes, on 6 quiet cores with IFMA, the command broke P6 in 4 runs of 4, by 17,323, 9,941, 686 and 3 fares. Before them one run starved 21,254, and on 8 such cores none.
Whether 6 cores carry this load without junk was not tried. Four do not.

**The main cause,** found by sampling each node's threads and metrics every 2 s. The budget is what a node executes in a block's time by the wall clock, and checks go before execution. Each liar's lane was verified at five equal parts
a block, and the longer cut then named it all. So just after an outage a node verified 20,000 to 35,000 signatures a second to order about 6,000 fares, and its budget fell accordingly. The earlier try had bounded
a lane by two cuts, which is hardly less than that pace. Now [a lane that wastes is verified only as far as its equal part](../../docs/design/lanes.md#who-shares-a-block). In one pair of runs on 6 cores each, that alone took most such
samples to under 9,000 a second, and the junk in an idle chain's cuts from 14,500 a second to 3,900.

| Fares starved, on 8 quiet cores without IFMA, two runs at a time, alternately | |
|---|---|
| Before, `0cf0dda5` | 23,346; 26,206; 9,974; 14,692; 12,649; 31,439 |
| After, `abe26861`, which also ends suspension | 2; 425; 88; 145; 0; 0 |

With IFMA, later builds kept P6 in one run on 8 cores, and starved 5,587 and 4,139 on 6, where a run with harmless liars starved none. The outside check's `starved` kept it in one run.

Not chosen: bounding every lane by the level to which a full block fills them, which allows junk half a budget more; and going below a lane's equal part, since copies can make any honest lane look wasteful.

**Open.** Fares now wait 18 s of their 20 in these runs, nearly in order, so any further stall expires some. Three causes remain, seen in those samples and in a log of one transfer in 16. None was isolated.

- A node still receives a whole window from each liar in each interval, however small the budget. The network's threads took about 1.4 cores, against 1.0 with harmless liars on an older build. It would have to stop reading a wasteful peer.
- A validator whose lane waits after a start accepts a full queue, but full lanes take almost nothing from it. Old fares waited there for 2 to 6 s.
- Below the floor the budget is the largest report, and after a start that is a guess of two to four times the truth. Liars' equal parts grow with it.

No test shows those three, since the simulation charges a check the same whatever its size.

**Tests.** `junk_that_no_cut_can_reach_before_it_expires_is_not_verified`, `a_lane_whose_junk_is_refused_or_expires_is_verified_only_as_far_as_its_equal_part`,
`under_a_small_budget_a_lane_is_checked_and_made_ready_no_faster_than_an_honest_one_sends`, `under_a_small_budget_the_longest_batches_get_a_lane_little_more_than_its_equal_part`,
`while_a_block_is_late_nothing_is_taken_back_and_no_lane_is_sent_a_copy`, `a_row_that_was_signed_again_and_then_certified_still_counts_as_expired`. The joint lies' tests now demand that nothing expires, and that these liars' lanes stay open.

## Without liars: `starved`

That run puts five nodes on one core, offers 6,500 fares a second that live 25 s, and kills every node twice. We sampled each node's threads and metrics every 2 s, and logged the client's lines, credit and windows at each tick.
The nodes were release builds. The machine's other cores were crowded, so one core's speed changed by half from run to run.

**What the core orders,** with no fault, in one run each: all of 6,500 a second at over 90% of the core, all of 9,100, and 7,650 when it was offered 11,900. While a backlog drained it ordered 5,500 to 9,500.
The two outages stop the chain for 21 to 26 s in all, of which the nodes spend half in replaying their blocks.

So the run's result follows the core's speed. The report's `fifo_worst_ms` is the worst wait if the same certificates had gone to the fares oldest first:

| `fifo_worst_ms` | Expired before the fix | After |
|---|---|---|
| 12 to 15 s | 0; 0; 0 | 0; 0 |
| 19 to 22 s | 12,766; 14,284; 30,413; 32,919 | 3,331 |
| 24 to 31 s | 53,842; 82,957 | 37,593 |

In the last row the core ordered too little for any order of service, since a fare needs 2 s of its life to be sent and ordered. In the middle row the order is at fault. So `starved` offers more than a slow core orders, but
it also shows a real bug, and it was left as it is.

**Cause 1, fixed: the client sent new fares, and kept the backlog.** Just after a restart, nodes on a full core take 1 to 3 s to acknowledge a request, so the client's windows are full. A steady flow of new fares passes the windows,
and kept them full. In one trace the backlog had credit for 6,000 to 9,000 resends a second and used 200 to 1,500, for 13 s, while every new fare left and the gateways' queues were empty. A hot sender did not suffer, since its
turns go to its own oldest. Now a new rider's fare changes places with the oldest in the backlog while that waits only for a window. The link carries the same rows a second as before.

| Also tried | |
|---|---|
| Keeping unspent credit from tick to tick | No gain showed in two pairs of runs. The windows were the limit |
| Putting all new fares behind the backlog | It cured the new test, and broke two of slow links and the one of fair shares: the client then sent too little |

**Cause 2, open: equal shares.** The hot sender offers 30% of the load, and is owed half of what its caller gets while it has a backlog. The riders' backlog so grows for a while after the outage, and their worst wait is 1 to 6 s
over the hot sender's. Sharing by age would go by expiries, which an attacker chooses, and P6 also promises the hot sender its share. No change was tried.

**Also seen.** While a follower's forwarded transfers were being taken back, blocks refused up to 2,500 copies a second. That was not traced.

**Cost.** While its client holds a backlog that the windows keep back, a new fare waits behind it, where it used to be paid first.

Five later runs with the fix, side by side on quieter cores, had a `fifo_worst_ms` of 14 to 16 s, and the load lost no fare in any. Their records were not checked.

**Tests.** `an_outages_backlog_goes_before_new_fares_while_the_nodes_take_little_more_than_those`, in which 11,901 fares expire without the fix. `known_bug_no_fare_expires_in_an_outages_backlog_beside_a_hot_senders` shows cause 2
in simulation, and `no_fare_expires_in_an_outages_backlog_that_the_blocks_can_carry` is the same load without the hot sender. `bury` and seed 11019 were not run again.
