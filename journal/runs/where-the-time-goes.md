# Where the time goes, among 100

**The question.** Which phase holds a transfer, on which machines, and are those machines busy or waiting: in calm, with 33 killed, with 33 lying, and past the highest rate?
One machine cannot say. It holds about ten validators at the peak's load, and has neither the tail of 100 machines nor their traffic of claims and votes. So the smallest network that answers it is the full one.

**The answer.** In calm the machines wait, for the next block. With a third down the chain waits for its slowest machine, at every hop. Under lies execution is full, and the slowest machine waits for the state that a vote needs.
Past the highest rate execution is full too, and yet gets only half of the cores.

## Before slices

100 validators of 8 cores in five sites, 12 million accounts, and a burn of 12,660 rounds, the median of eleven machines. The code is 2d708c00 with the log of steps. One run each, and all 20 audits were clean.
Each honest validator logged the end of each step, and sampled its counters. Clocks, up to 31 ms apart, were corrected against one machine. [The whole tables](where-the-time-goes.txt) have twelve steps, each thread, and profiles.

Times are in ms. A phase has **half of the machines; 90%; the last,** from the block's date, in the median block.

| | Calm | 33 killed | 33 lying | 200,000/s offered |
|---|---|---|---|---|
| Seconds of the run | 8 to 34 | 13 to 39 | 15 to 39 | 8 to 31 |
| **A transfer: typical; mean of the slowest 1%** | **382; 648** | **644; 1,256** | **9,728; 15,133** | **9,631; 16,263** |
| The limit for the same, with whole blocks | 306; 554 | 319; 567 | 319; 567 | 306; 554 |
| The limit with eight slices | 87; 118 | 100; 131 | 100; 131 | 87; 118 |
| Of it, until the next block's date | 282; 50 | 369; 297 | 282; 382 | 300; 288 |
| Of it, in blocks that it missed | 0; 483 | 4; 527 | 8,703; 14,075 | 9,037; 15,423 |
| Of it, from its block's date to the certificate | 99; 115 | 270; 432 | 742; 676 | 294; 552 |
| Honest transfers certified a second; the limit | 90,000 | 90,000 | 70,000; 163,000 | **138,000; 244,000** |
| Has the cut | 14; 19; 39 | 20; 26; 45 | 24; 45; 113 | 89; 101; 145 |
| Has its batches, verified | 20; 36; 82 | 26; 34; 80 | 34; 70; 182 | 110; 131; 196 |
| Has sent its first vote | 32; 56; 104 | 51; 65; 128 | 81; 164; **420** | 158; 187; 247 |
| Has the notarization | 51; 61; 107 | **147**; 159; 166 | **447**; 458; 507 | 182; 197; 248 |
| Has synced its second vote | 53; 70; 135 | 152; 163; 186 | 453; 472; 547 | 187; 217; 292 |
| Has the finalization | 83; 99; 151 | 234; 255; 316 | 724; 735; 813 | 227; 257; 319 |
| **Has committed** | **91; 128; 250** | **244; 268; 379** | **734; 760; 1,007** | **238; 298; 536** |
| The limit for a commit | 42 | 55 | 55 | 42 |
| Has executed or adopted the block | 371; 588; 804 | 426; 592; 921 | 1,335; 1,665; 2,039 | 1,735; 1,845; 1,989 |
| *A commit, on the quickest 90%:* computing | 17 | 18 | 58, with its wait for the base | 70, with the same |
| On disk | 13 | 16 | 22 | 22 |
| Waiting for the leader to cut and send | 14 | 32 | 55 | 80 |
| Waiting for others' votes | **45** | **202** | **679** | 81 |
| *The median machine's 8 cores:* executing, or other background work | 2.6 | 2.7 | 3.3 | 3.6 |
| Checking batches; deriving | 0.5; 0.1 | 0.6; 0.1 | 0.9; 0.1 | 1.1; 0.1 |
| Messages and decisions | 0.5 | 0.5 | 0.6 | 0.7 |
| Idle; stolen by other tenants | 2.6; 0.4 | 2.7; 0.4 | 1.6; 0.4 | **0.9**; 0.5 |
| Its link in use; its disk | 11%; 14% | 11%; 16% | 16%; 19% | 18%; 19% |
| Cores stolen from the machine that was most often last to vote | 3.5 | 2.2 | 4.5 | 3.8 |

The remaining cores went to the kernel's interrupts, the links' tunnels and the samplers. A transfer's three parts go by the clocks of its load machine and its leader, which were not corrected.

**The limits** are reasoned. A commit is three one-way trips, three syncs of 2 ms and 4 ms of deriving. A trip to two thirds of the machines takes about 11 ms, and to all of them 15.
A transfer adds 12 ms to reach the leader, 2 for its certificate, and its wait for a cut: half of the spacing, or all of it. The rate is the 7.55 cores that are not stolen, over the burn's 25 µs and a floor of 5.9. Liars can pay for a third of it.

### Why the last were last

- **A slower machine, in every run.** Those that were most often last had lost 1.4 to 4.5 cores to other tenants. They did not have more work: the most robbed ran about half as much as the median, since they adopt most blocks. Their disks were about three times as busy.
- **With 33 killed a quorum needs that machine, and each hop through it costs 25 to 60 ms.** In the median block a majority had voted at 52 ms. The last voter followed at 99, had synced its vote at 126, had the notarization at 150 and had synced its second vote at 173.
  In none of 52 blocks did it lack the base. So following has removed its work from the commit, and what is left is waking its threads and syncing.
- **Under lies it waited for the state after n − 3, in 32 blocks of 42,** for 290 ms on average after a majority had voted. Blocks were at the floor of 75,000, which takes the median machine a whole interval.
  So that machine began each block late and ended it 1,335 ms after its date. Only then could f + 1 endorse it, and a slow machine fetch and apply it. Blocks came every 570 ms, and the honest got less than they offered.
- **The second vote is not the cause,** which [the last run](following-among-100.md) had suggested. Saving the block and keeping the promise to readers took 3 ms together.
- **In calm the slowest 1% just missed a cut.** They were due about 50 ms before it.

### What follows

| Where | The machines were | So |
|---|---|---|
| Calm | Waiting | Commit in slices. Whole blocks are within 1.2 times their limit, and 5.5 times that of slices |
| A third down | Waiting for the tail | Fewer hops and syncs on the slowest machine |
| Lies, and the highest rate | Busy, but with a core or more idle | Execution must use the idle cores, and slow machines must get the state sooner. The order of the backlog comes second: first in, first out would have given 13.6 s |

## After the first changes

**The question.** Do the new rules for leaders, sealed votes, resting and the burn's idle threads shorten a commit beside really slow machines, and what do slices with following give among 100, calm and with 33 killed?
The simulation has no cost for CPU, and one machine has no such tail.

The code is 6bb48412, on other machines, with the same seeds and burn. One run each, with no control, so only large differences count. [The tables](where-the-time-goes-2.txt) are apart.

| | Calm, with slices | 33 killed | 33 lying | 200,000/s offered |
|---|---|---|---|---|
| p99 of the whole run; before | **543**; 643 without slices | 1,214; 1,178 | 13,815; 16,223 | 11,575; 15,407 |
| A transfer: typical; mean of the slowest 1% | 290; 587 | 607; 1,029 | 4,917; 12,134 | 7,652; 11,845 |
| Honest transfers certified a second | 90,000 | 90,000 | 82,000 | **150,000** |
| Longest gap | 576 | 1,351 | 2,375 | 753 |
| Has the cut | 32; 52; 149 | 14; 20; 37 | 23; 37; 79 | 25; 39; 163 |
| Has sent its first vote | 63; 105; 176 | 40; 67; 136 | 73; 106; 186 | 87; 119; 206 |
| Has the notarization | 94; 114; 182 | 158; 164; 191 | 219; 228; 252 | 115; 130; 210 |
| Has committed | **163**; 221; 509 | 264; 290; 366 | **332**; 360; 450 | 177; 220; 1,252 |
| The median machine's cores: checking batches; messages; idle | 1.0; 1.0; 1.5 | 0.6; 0.5; 2.6 | 0.8; 0.6; 0.9 | 0.8; 0.7; 0.8 |

- **Under lies a commit fell from 734 to 332 ms,** and the last voter waited for its base in 3 blocks of 48. The chain then ordered 150,000 a second, but only 82,000 were honest, where their lanes' parts come to 100,000. So the gateways and the client were now the limit.
- **150,000/s is the floor exactly.** Validators reported budgets of 57,000 to 75,000 a block, so nothing larger was cut.
- **With 33 killed the commit did not move.** It is still the slowest machine's hops.
- **Slices did worse than their rough trial,** which had a p50 of 198 and a p99 of 396 on other machines. There were 3.8 views a block, not eight. A view committed 163 ms after it was due, which includes its wait for the view before.
  Checking batches and messages each took twice the cores of whole blocks, and a transfer took 58 µs against 49.

**What went wrong in these runs.** One machine, which had lost five or six cores, was not ready when some of them began. Under lies it was a liar, and joined at second 23.
A fifth run, of slices with 33 killed, so had 34 out until second 17, and its gap of 9 s says nothing of slices. Two of the 25 audits, one in each run with slices, ended without a verdict when their node closed the connection.
Our script could begin the next run, and so kill the nodes, before every audit had ended, which is the likely cause. The other audits were clean.

## At the end of these changes

**The question.** With the client's new choice of gateways, do honest fares get their lanes' parts under lies? And what is this code's gain in calm and under faults, beside 0.3.0 on the same machines?

**The answer.** Honest fares still do not get their parts, and with 33 killed this code did worse than 0.3.0.

The code is e863bfaa, with a burn of 12,750 rounds. Each pair ran in turn on the same machines, the new code first, once. All 30 audits were clean. [The tables](where-the-time-goes-3.txt) are apart.
These machines were the most crowded so far: the median lost 0.5 to 0.8 cores, and the worst 5.1 to 5.8.

| | Calm | 33 killed for 30 s, of 55 | 33 lying |
|---|---|---|---|
| p99 of the whole run | 749 | **7,467** | 9,103 |
| The same, 0.3.0 | 909 | **4,667** | Infinite: 200,697 fares were never paid |
| Longest gap; 0.3.0's | 597; 576 | 3,052; 3,172 | 2,725; 4,862 |
| Cores stolen from the worst machine; in 0.3.0's run | 5.7; 5.4 | 5.8; 5.2 | 5.1; 5.7 |
| A transfer: typical; mean of the slowest 1% | 417; 757 | 2,541; 8,404 | 6,490; 9,262 |
| Has the cut | 12; 17; 184 | 93; 103; 221 | 27; 38; 115 |
| Has sent its first vote | 41; 70; 221 | 142; 177; 481 | 75; 117; 259 |
| Has the notarization | 62; 74; 226 | 530; 533; 590 | 308; 325; 365 |
| Has committed | 107; 156; 3,724 | 688; 723; 1,290 | 485; 531; 677 |
| The median machine's cores: executing; checking batches; messages; idle | 2.6; 0.5; 0.5; 2.6 | 2.5; 0.6; 0.4; 2.9 | 4.0; 0.8; 0.6; 1.2 |

- **With 33 killed, the worst machine decides,** and it differed within each pair. Ours had 2.2 cores left, and 0.3.0's had 2.8. So a regression is neither shown nor ruled out. In the first seconds that machine got cuts up to 1.3 s late, and often lacked its base.
  Four leaders that were alive lost their terms after the kill, against two, and two more before it. The new rules for leaders have no grace, which is the first suspect. The last of the killed voted again after 22 s, against 12.
- **Under lies the backlog now drains in order:** the worst wait was 1.6 times that of first in, first out, where it had been 2.3. 0.3.0's run had a worse machine, and its load tool fell behind, so its figure shows only that it collapsed.
- **We guessed that the client kept honest lanes short, and that was wrong or not all.** The chain ordered 150,000 a second, of which 77,000 were honest fares, where equal parts would give 100,000. That is untraced, and it is what keeps the backlog from draining.
  The suspects are batches that liars deny holding, which are ready only once the slowest honest machine has them, and fares that enter a lane twice.

## On one box without IFMA: a regression

Four validators and the load on 32 quiet EPYC cores, three runs in turn. The new code is b2cbefcb, and every audit was clean.

| | p99, 0.3.0 | Now | µs of CPU a transfer, 0.3.0 | Now |
|---|---|---|---|---|
| 90,000/s with the burn, 15 s | 558, 548, 551 | **704, 703, 709** | 45.7, 45.0, 45.6 | **51.0, 51.4, 53.7** |
| 250,000/s with no burn, 10 s | 615, 631, 608 | **914, 877, 887** | 19.3, 20.1, 19.5 | **25.0, 27.5, 26.8** |

**[Signature rounds](../signature-rounds.md) cause the longer wait.** Their commit, 1e55c2d1, had a p99 of 734, 731 and 710 in turn with its parent's 574, 560 and 556, at 90,000/s for 8 s with a million accounts.
A transfer took 47.7, 46.5 and 52.5 µs against 42.9, 45.2 and 44.4. Whether they explain all of the cost at 250,000/s was not measured.
Their gains had been measured only with IFMA, where a signature costs a third as much. The likely mechanism is that a check of 2,048 signatures then takes about 40 ms on one thread, so vouches and batches miss the cut. A check should be sized by its measured time.

## What stands in the way

| Of | | The measurement |
|---|---|---|
| 200 ms in calm | A view with slices takes longer than their spacing, and slices double the cost of messages and checks | 163 ms from due to commit, and 3.8 views a block |
| 500 ms with a third down | Each hop through the slowest machine, which a quorum needs | A majority votes by 50 ms, and the commit comes at 244 to 688 |
| 1 s under lies | Honest lanes get half of a block, not two thirds, and the onset leaves a gap | 77,000 of 150,000 a second; 2.4 to 2.9 s |
| 200,000/s | The median machine needs a whole interval for the floor's 75,000 | 500 ms a block, with 0.8 cores idle |
