# Liars that vote to a few keep their lanes, and honest validators lose theirs

Fixed, [by deleting the rule](#the-fix). Found by attacking [capacity for voters](../capacity-for-voters.md). It costs time and room, and no verdict on safety failed.

**Cause.** Suspension takes 51 reports of 100, and only 67 are honest. So a liar keeps its lane, and its budget counts, if it votes in time to 17 honest validators. There are two ways to use that.

- **`narrow-votes`: all liars pick the same 33.** The word that a view is entered cannot be passed on, so the other 34 hold their votes to finalize until the slowest has spoken, and every commit waits for those.
  The favoured 33 vote at once, and with the liars they set the median. If the slowest is over 75 ms behind, they report the other 34 as late, and the liars complete the majority. **33 honest lanes are suspended, and no liar's.**
- **`sparse-votes`: each liar picks another 18.** No honest validator gets more than 9 liars' votes, so a quorum needs 58 of the 67. If the liars also boast, the budget is that of the 34th.

**Simulated,** with one seed and 5 ms latency. The slow validators' messages are delayed. All rows have `false-arrears`.

| n | Lie | Slow validators | Median from a block's time to its commit | Suspended: liars, honest | Honest terms ended |
|---|---|---|---|---|---|
| 100 | `no-capacity` alone | 1, by 120 ms | 28 ms | 0, 1 | 0 |
| 100 | `narrow-votes` | 1, by 120 ms | 148 ms | 0, 33 | 0 |
| 100 | `sparse-votes` | 10, by 120 ms | 188 ms | 0, 10 | 4 in 10 blocks |
| 31 | `narrow-votes` | None | 31 ms | 0, 0 | 0 |
| 31 | `narrow-votes` | 1, by 60 ms | 90 ms | 0, 0 | 0 |
| 31 | `narrow-votes` | 1, by 90 ms | 121 ms | 0, 10 | 0 |

A disk that is 90 ms slower is enough too. Slow execution alone is not, since entering a view does not wait for it.

## The worst among 100

    --lie paid-flood,no-capacity,false-arrears,narrow-votes

`no-capacity` takes the shared budget down to the floor, and leaves only equal parts. By arithmetic, the 34 honest lanes then get 34/67 of 75,000 a block, or 76,000/s where 90,000/s are offered. The liars fill the rest.
No machine need be below the floor. **This has not run on the full network,** and the simulation does not charge time for each transfer.

Thirteen real processes on a crowded machine agree, in two alternating pairs of runs, all audited. Of 1,194/s offered, 976 and 1,012 committed, with a p99 of 13.8 and 13.5 s.
Without `narrow-votes` it was 1,152 and 1,128, with 3.0 and 7.5 s. So the other three lies miss the target too, though they keep to the rules for voting.

    tollway-rig bench --validators 13 --threads 1 --burn-us 0 --accounts 50000 --rate 1200 --seconds 30 --from-second 10 \
        --init-arg=--block-transfers-max=1024 --slow 1 --steal 85 --stall-ms 300 --honest-gateways \
        --liars 4 --lie paid-flood,no-capacity,false-arrears,narrow-votes

If no honest validator is 75 ms behind, try `paid-flood,boast-holdings,false-arrears,sparse-votes`. If one is below the floor, put `desert` for `sparse-votes`: that is the attack that no rule for sharing can cure.

## The other lies

Among 10, each with `paid-flood`, and with one validator 120 ms away.

| Lie | Median commit | Liars' lanes | |
|---|---|---|---|
| No other | 28 ms | Kept | |
| `no-votes` | 274 ms | Lost | `no-finalize` loses them too, and so does the silent half of `half-vote`. 3 honest terms ended in 24 blocks |
| `late-votes` | 188 ms | Kept | The grace is had three times. The lie leaves 25 ms of each unused |
| `forged-votes` | 188 ms | Kept | Nobody notices the forgeries, and they gain nothing over late votes |
| `skip-votes` | 268 ms at worst | Kept | One view in five is free. 4 honest terms ended in 24 blocks, each a strike |

`early-votes` pulls the median forward, and among 7 cost two validators with slow disks their lanes. `false-arrears` lowers the honest reports that a suspension needs from 51 to 18. `no-capacity` counts once one honest validator is late.
A leader answers `false-lacking`, but no run had the load that would make it stop cutting ahead. Every joint lie withholds its vouches.

**Wrong guess.** `narrow-votes` was meant to make commits wait for the slowest executor. The favoured validators pass the notarization on, so they do not. That led to `sparse-votes`.

## The older lies

27 lies and pairs ran on the versions before and after the new rules (`simulate --waiting --validators 7 --seeds 0`). Each is still told. These do less:

| Lie | Before | After | Why |
|---|---|---|---|
| `scatter` | 22 batches repaired | 5 | Its lanes are suspended, as intended. So these three now test repair for only a few blocks. Add `sparse-votes` to `scatter-and-vote`, or put it for `no-votes` |
| `ambush,no-votes` | 34 | 7 | The same |
| `bare-quorum,no-votes` | 21 | 2 | The same |
| `junk-flood,no-votes` | 1,949 transfers refused | 584 | Its lanes are suspended |
| `overfill` | 2,992 committed | 2,181 | One liar lost its lane, which the lie does not intend. Probably the leader's node is late to finalize a block that it did not derive. Not traced |

`bad-votes` and `no-finalize` now lose their lanes too. The counts of `bloated`, `hoard` and `replay-flood` fell by 15 to 28%, which one seed cannot tell from chance.

## The fix

**No lane depends on votes any more.** Each way to mend the rule was followed to the liars' best answer, on paper:

| Mend | What liars do then |
|---|---|
| Suspend on f + 1 reports | With one slow honest validator they suspend anyone |
| Drop the mark for the vote to finalize, or pass on the word that a view is entered | `sparse-votes`, which keeps their lanes as before |
| Count only the signers of certificates, which all can check | Vote first. The 33 slowest honest validators are then in no certificate |
| Any rule at all | Vote properly while they load the slow, and then `desert` |

So at best the rule changes which lie is worst. It cost 237 lines with their tests, a record in frames, and in calm ten honest lanes of 100.
What it bought is lost: liars that pay and never vote again load a validator that every commit needs, and one that cannot execute the floor must not have to.

**The budget.** Reports are all that a leader has, and it cannot tell 33 false low ones from 33 false high ones. In descending order:

| Size follows report number | With low reports | With boasts |
|---|---|---|
| 67, as before | The slowest honest validator, so the floor. Honest lanes get 100,000/s, and a backlog of 2 s takes 18 s | The honest median |
| 51 | The honest lower quartile, which under load was at the floor too | The upper quartile |
| 34 | The honest median | The fastest honest validator |
| 34 of those that show in time that they have executed | The honest median | The fastest, until they stop showing it with k large blocks under way |
| **34 for equal parts, up to 1½ floors, and 67 for the surplus** | Honest lanes get two thirds of the median: 120,000/s, and 6 s | Liars get what the honest leave of the median, or half a floor |

The last needs no state and no new constant. Its cost is that under an honest overload, blocks of up to 1½ floors follow the fastest third, where they followed two thirds.

**A lone lying leader.** The surplus may again reach the floor whatever is reported, so voters again demand a block of the floor's size before they excuse a lane that was left waiting.

## Measured

Three alternating pairs on quiet cores without IFMA, each with a new seed and an audit, before nodes could [adopt states](../adoption.md). The later build also [bounds junk](bug-backlog-after-outage.md).

| p99, ms | With suspension, `0cf0dda5` | Without, `abe26861` |
|---|---|---|
| The thirteen processes above | 13,463; 13,591; 17,359 | 2,001; 2,513; 1,918, and all of the load commits |
| [The small model](../runs/small-model.md), `paid-flood,no-capacity`, one validator with a steal of 60% | 14,495; 11,287; 9,407 | 9,455; 5,455; 12,287 |
| The same, `junk-flood,no-capacity`, none slow | 774; 748; 750 | **923;** 759; 753 |

In the second row the slow validator fell 13 to 20 blocks behind in both builds, so it says little of sharing.

With adoption, in the small model with IFMA and one needed validator at a steal of 66%, all of the load commits. These are single audited runs of 26 s, judged from second 10:

| Lie | p99, ms | |
|---|---|---|
| `paid-flood,boast-holdings,no-votes` | 821 | Among 100 its seconds had 1.0 to 2.0 s, with blocks of 78,000 and commits of 435 ms. So the model flatters |
| `paid-flood,deny-holdings,no-votes` | 1,022; 1,025 | Readiness waits for the slowest holder |
| The same, if a cut takes 1¼ equal parts of a lane before the surplus counts | 1,022; 1,104 | **No gain, so undone.** We had guessed that what gateways write beyond their parts was missing its block |
| `half-paid-flood,boast-holdings,no-votes` | 1,002 | The leader spent 59 ms on every cut, making room for the liars alone |
| The same, if a cut is lengthened only when over f lanes are short | 976 | One cut of 32 was. This run had the undone change too |
| `overfill-slightly,boast-holdings`, with three liars leading in a row | 1,171 | The first kept its term for 17 s |

**Left open.** A voter cannot refuse a block that an honest leader might have made on other reports, so a lying leader can run the chain at the pace of the fastest honest validator until it is late.

**Two changes follow from the run among 100, and the model cannot show either.** Slow validators verified all of the scattered lanes, so a vouch that comes before its batch is now kept. And about 85 ms of each wait
with a third down went on missed cuts, so a leader now waits for fewer holders while some validators are silent. We did not lower the number of holders in general: with 30 honest ones, too few to start a repair or to
vouch, liars could have the other 37 fetch and verify a third of each block while it waits for their votes.

**With those two, on machines a fifth slower, the network of 100 collapsed under lies.** The median budget was at the floor. `scatter` gave a p99 of 13.5 s, and `paid-flood,no-capacity,deny-holdings,no-votes` 22 s at 55,000/s.
Commits took 1 s, most of it waiting for the slowest voter, and honest leaders were evicted in a row. With a third down the p99 was 976 ms against 986, so no gain from fewer holders is shown.
One waste was plain. Copies made up 2 to 7% of a cut, so about half of the cuts were lengthened, and that took 65 ms on average, which is its time limit. The same copies enlarged the equal parts, which invites more forwarding.
Both now need junk in an eighth of the lanes. That has not been timed, and cannot be the whole cure.

**Tests.** `no_report_of_liars_lowers_the_equal_parts_or_raises_the_surplus_past_the_honest_median`, `liars_that_vote_to_a_few_cost_no_honest_lane_its_part`, and
`a_leader_that_keeps_a_lane_to_its_equal_part_of_a_block_with_room_owes_the_rest`.
Liars can still load a validator that commits wait for, which
`known_bug_liars_that_vote_to_only_a_third_keep_their_lanes_and_relieve_nobody` and `known_bug_liars_that_each_vote_to_a_few_keep_their_lanes_and_load_the_slow` show.
