# Where the honest lanes' room went, with a third lying

**Problem.** Among 100, of which 33 told `paid-flood,no-capacity,deny-holdings,no-votes`, the chain ordered 150,000 a second. [Only 77,000 were honest](runs/where-the-time-goes.md), where equal parts give 100,000. So a load of 90,000 never drained.

**The trace,** from every node's counters at seconds 15 and 35 of that run. Each honest gateway had a full queue, so the client was not short. Blocks refused 870 a second, so copies were not the cause.
An honest lane got 612 a block of its equal part of 750, and a liar's about 1,030.

**The cause.** A gateway filled its lane 125 ms ahead of time, and a cut takes only what is ready. With 33 denying what they hold, that waits for the slowest honest machine.
A lane so gets 750 × (1.25 − delay / 500 ms), which is 612 at a delay of 217 ms. That delay is inferred, not measured. The liars write six parts ahead, so theirs were always ready, and they got the rest.
A leader now logs what each lane had and was given, under `tollway::steps::lanes`.

## The lanes

1. **A measured head start.** A gateway fills its lane as far ahead as its oldest batch that is not ready has waited.
2. **Fewer holders.** A leader always cuts one burst beyond readiness if 56 of 100 hold it. It did so only while validators were silent, and liars that deny are not.
3. **The same level.** A gateway counted all that other lanes held against the allowance, so beside deep lanes it kept to its equal part. Whatever a slow or idle honest lane left went to the liars alone. It now counts other lanes only as deep as its own, as the cut does.

Simulated among 16, of which five tell those lies from second 6. Blocks hold 2,400, and one client offers nine tenths of the honest lanes' parts. One honest machine takes 80 ms over each check and 40 over each sync, and the leader is cut off for a second.
One seed each, and each row has the changes above it. Waits are in seconds, by when the fares were offered.

| | Mean | Worst | p99, seconds 16 to 18 | 20 to 22 | 26 to 28 |
|---|---|---|---|---|---|
| Before | 1.4 | 6.4 | 2.5 | 3.5 | 1.9 |
| The head start | 0.9 | 5.9 | 3.1 | 1.5 | 1.2 |
| Fewer holders | 0.95 | 6.1 | 2.0 | 1.7 | 1.0 |
| The same level | 0.6 | 4.8 | 1.05 | 0.86 | 0.86 |

The gap at the onset differs from run to run: first in, first out would have given 2.5, 1.9, 2.2 and 1.8 s. So the second change shows no gain of its own here, and the third's is overstated.
Two later runs with all three had gaps of 2.4 and 2.7 s, and came down to 1 s only at second 24.

**What fewer holders cost.** Only 23 of the 56 need be honest, which is too few to start a repair. `bare-spread` shows a liar's batches to just those, so that every cut waits for a repair of up to 300 transfers a lane.
Among 10 it left the p99 at 0.87 s, against 0.76 without it. The simulation charges nothing for the bytes or the signatures.

**Among 10, with no gap,** where one honest machine takes 120 ms over each check. Seeds 1 to 3, in seconds. The last column is of the last eighth of the fares, 12 s after the lies began.

| Further lies | Worst: without the three; with them | p99 at the end: without; with |
|---|---|---|
| None | 3.4, 3.9, 4.7; 1.8, 1.0, 1.2 | 2.8, 2.4, 2.5; 0.6, 0.9, 0.7 |
| `bare-spread` | 4.6, 4.4, 3.6; 1.6, 1.4, 1.4 | 3.1, 2.5, 2.5; **1.3,** 0.7, 0.7 |
| `false-room,drop-all` | 4.1, 9.5, 4.3; **5.0,** 2.8, 2.2 | 3.4, 4.3, 2.9; **1.6,** 0.7, 0.6 |

Bold misses the target. In the worst of those runs the leader had checked only about 70% of what it had received of the honest lanes, and cut all of that. So the slow machine was probably leading, and readiness does not show how late a leader checks. The two builds also differ by some changes to slices. The suite's test has the first row, and all three with 60 ms, which pass without the changes too.

**Among 100,** with these three, honest lanes got 49,300 to 50,900 of each block of 75,000 from the third second after the onset's gap, and all but the least tenth got 700 or more.
Those machines lacked IFMA and could execute only about 45,000 a block, so that run shows the shares and no waits.

## Forwarding as the lies begin

In the ten seconds after the onset, honest gateways among 100 forwarded 350,000 and 415,000 fares in two runs, and took back 147,000 and 201,000. Blocks refused 100,000 copies, which is ten seconds of draining.
Every gateway without room saw the same few offers, and each took them whole, with its oldest fares. Now they divide an offer by their number, less f, since liars can feign the need.

Simulated among 16 with four clients, up to second 15. One seed, and each row is one change.

| | Taken back | Copies | Worst wait, s |
|---|---|---|---|
| Before | 2,607 | 1,555 | 5.3 |
| **Offers are divided** | 482 | 1,039 | 4.4 |
| A forwarder counts a batch that 56 of 100 hold as ready | 2,179 | 1,354 | 5.5 |
| In a stall, lanes fill a block deeper while a block is open | 1,843 | 1,582 | 5.8 |

The last two are in [a patch](trials/lanes-after-a-gap.patch), behind `HELD` and `OPEN`. The simulation cannot show what they are for. Among 100, readiness trailed what a cut could take by up to 17,000 transfers.
And after the gap three blocks came within 0.6 s, so the leader had verified only 43,000 of the 86,000 honest transfers that it had, and liars got over half of two blocks. The cores had been idle during the gap.

## What can bound liars that pay

Nothing can give the honest more than two thirds of a full block. Liars can run the honest code with clients of their own, and then nothing tells their lanes from the rest. So 90,000 honest transfers a second
need machines that carry 134,000, and a backlog drains at two thirds of the capacity less the load. At 150,000 that is 10,000 a second: **each second of gap takes nine to drain.** These were reasoned through, and not built:

| Rule | The liars' answer |
|---|---|
| More for the lanes with the oldest fares | They choose their expiries, and can write early |
| More for cold senders than for hot | They pay from many accounts. Three million cost as much as 100 minutes of the flood, once. An honest hot sender would pay for it |
| Credit for lanes that used less than their part | Before the onset all used the same, and a gap credits all alike |
| No lane without votes | [Built once, and turned against honest lanes](bugs/bug-liars-vote-to-a-few.md) |
| No more than an equal part once a block is three quarters full | It would take blocks from 75,000 to 70,000. But honest lanes average 672 of their 750, and each that overshoots would miss a block |
| No more than the f + 1st busiest lane gets | That is the busiest honest lane, so it saves under 5%. Voters would have to judge a full block in the same way |
| Larger blocks after a gap | Execution has about 0.3 s to spare within k = 3, which is a third of the backlog. A new leader's first block would be its largest |

Slices are shared in the same way as blocks: slice j keeps to j eighths of the budget. Without that, deep lanes would fill a block in its first slice.

## The client

[It left fares at lying gateways](measured-gateways.md) for four to eight blocks after their turn, unless the gateway delivered under half of the usual pace. Now, in a full network, a request that has been overtaken is late:

- after one block, if its gateway has missed a block that most served, or would take ten times the usual wait over what it holds;
- after two, if its gateway has served a rider's fare that was sent later and expires later;
- after two, if its turn has passed at most gateways, and its own is slow or would not reach it in the usual wait.

A short backlog goes only to trusted gateways, and so does the scout. The rule for a moving queue is gone. In `tests/scripted/backlog.rs`, where first in, first out would give 2.7 to 3 s, or 3.5 and 4 in the last two rows:

| The liars | Before: p99; worst | Now | Ordered twice, in 1,000: before; now |
|---|---|---|---|
| Accept all, serve nothing | 3.5; 4.5 | 3.3; 3.9 | 0; 0 |
| Serve a tenth | 3.7; 4.9 | 3.7; 4.3 | 40; 39 |
| Serve four tenths | 4.6; 5.3 | 4.0; 4.5 | 45; 51 |
| Serve eight tenths | 5.7; 6.6 | 4.9; 6.2 | 0; 27 |
| Keep the pace with the newest | 7.6; 8.9 | 4.6; 5.0 | 38; 11 |
| Drop one fare in seven | 6.1; 6.8 | 4.7; 5.7 | 4; 4 |
| Serve and hoard by turns | 5.4; 6.2 | 4.4; 5.3 | 60; 63 |

In the simulated backlog among 10 the worst wait is back within six blocks of first in, first out, which had been eased to eight.

| Also tried | Result |
|---|---|
| One block in place of two | 0.3 s less beside most liars. But an honest follower's fares wait twice, and were copied: blocks 89 to 91% full against 93, and a share of 0.79 |
| Counting any later certificate as passing over | A hot sender's queue rightly passes the riders'. Among 85 honest gateways the worst wait rose to 15 s |
| Taking what a gateway would reach only after twice the usual wait, before its turn | 554 honest fares were copied among 85. At four times none were, and it then gained nothing |
| Fixed times, in blocks | They fail where five clients make the usual wait ten blocks |

**Wrong guesses.** The head of a silent gateway's queue was first left to it, since its remembered pace seemed to cover that. Those fares were the worst. And the surplus looked like the liars' gain alone, to be capped, when honest lanes need it for their own unevenness.

## Among 100, with all of these

One run, on machines with IFMA whose median could execute 61,000 to 69,000 a block. **The p99 was 16 s, which is worse than the 9.1 before.** The machines and much other code differed too, so it does not show which change is to blame, if any.

- **The shares held.** From second 15 to 35 a cut gave the honest lanes 49,800 on average, and the liars' 25,000.
- **The chain was too slow.** A block came every 660 ms, so it ordered 113,000 a second, and the honest got 79,000 at most. Commits took about a second, and waited for the slowest machines' first votes.
- **The onset cost ten seconds.** The gap was 3.3 s, over four leaders. Commits then came 1 to 2 s late, so batches were born old. The honest lanes seem to have expired twice, each time with 90,000 or more in them: four blocks had 0 to 17,500 transfers.
  A longer head start puts more into a lane that is about to expire. Whether that made it worse was not measured.
- Up to second 15 honest gateways forwarded 64,000 and took back 42,000. So fewer went, and no larger part of them arrived.

## Four remedies that were not kept

Simulated among 10 with [this plan](trials/lanes-after-a-gap.ron): three lie, five honest machines take 130 ms over each sync, and one is mute for 1.5 to 2.4 s. In three of its five forms the slowness begins with the lies.
Each row is the mean of 15 runs, three seeds of each form, in seconds. The lanes expired in both of the runs that were traced, which had no change.

| | Mean wait | p99 | Worst, if first in, first out |
|---|---|---|---|
| No change | 6.05 | 9.5 | 7.7 |
| A lane is filled no deeper than blocks can take before a new batch expires: `LIFE` in [the patch](trials/lanes-after-a-gap.patch) | 6.03 | 9.2 | 7.7 |
| In a stall, lanes fill a block deeper while a block is open: `OPEN` | 6.01 | 9.7 | 7.7 |

Seeds differ by 3 s, so neither shows a gain. Changes of leader took most of the time. The simulation charges a check the same whatever its size, so it cannot show what `OPEN` would save a leader.

- **Writing less cannot prevent the expiry.** The lanes are filled in the first second of a gap, when nobody knows that it will be long. One batch that is left over blocks its lane until a late enough block is committed, which left four to six cuts empty.
- **A birth at the last notarized block** was not built. A restarted gateway knows only that it saw no later block *committed*, so it could write twice in one place and prove a fork against itself.
- **A longer life** would do. But a proof of a fork is judged by the lifetime in genesis, and a restarted gateway waits as long. It was not built.
- **Bounding the surplus** was only reasoned through. While the honest lanes have a backlog, every lane takes just its equal part, so there is no surplus. Without one, it would take blocks from 75,000 to 70,000.
  Liars escape it by reporting high budgets, and voters would have to accept smaller blocks as full.
- **A head start that covers a slow leader** was not built. Among 100 the honest lanes already got 49,800 of their 50,250, and a deeper lane is more likely to expire.

## What stands in the way

| | The measurement | Next |
|---|---|---|
| Capacity | Liars can force 67,000 a block. The median machine executed about 45,000 without IFMA, and under 70,000 with it | Less work for each transfer. No rule for sharing helps |
| The gap at the onset | 1.6 and 3.3 s, and each second takes nine to drain | Quicker changes of leader |
| Batches expire when commits are late | A batch lives 4 s from the last committed block's time | A longer life, or a shorter gap |
| A slow leader | In simulation it cut 70% of what honest lanes had sent | Set the head start by what the last full cut left of the lane, which covers every delay |
| The floor is above what machines execute | Liars then fill blocks to 75,000, and every block waits for its base | Faster execution. A bound on the surplus would help only once the backlog has gone |

**Not done.** The gateway's rules for queueing, lending and recalling were not replaced with fewer, and one was added. A backlog beside a hot sender, a gateway that has just used the others' room, a deep follower and
[late orders](follower-queue.md#not-done) are as they were. An overload of 270,000 a second, a flood of clients' junk, and clients that know five gateways were not run with these changes.
