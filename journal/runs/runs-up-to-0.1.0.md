# Fault runs and simulations up to 0.1.0

What was run as the first release was built, and what it found. Each entry names its commit. [Testing](../../docs/design/testing.md) has the methods.

## What was run on one machine

- **While the code was changing,** up to commit de37e0d: 45 runs of 40 to 60 s on 4 or 10 validators, with 782
  faults and 1,293,675 transfers. Thirteen failed. Eleven showed three bugs that are in
  [the journal](../bugs/bugs.md), and one was the rig's fault. In the last, seed 13, no node would hand
  over one block. The cause is a bug in block downloads, since fixed. The code of that time failed so again in two runs of five,
  and on the disks of one of them that fix alone cured it ([the journal](../seed-13.md)).
- **At commit b5a76da,** seeds 8801 to 8809, by someone who wrote none of the code: 158 faults and 467,992
  transfers, on 4 or 10 validators, three runs with liars and two with k = 0 or 1. Every promise was kept.
- **The first runs with a follower,** seeds 1 to 3, found two more bugs in seed 1: `spendable` counted a transfer
  twice, and a validator signed twice after its journal lost a file. Both are fixed.
- **At commit b7590ff,** seeds 9001 to 9008, two with liars and two with k = 0 or 1: 139 faults and 290,891
  transfers, in the `dev` profile. Every promise was kept, with 15,716 checks of `spendable`, 24,177 of the feed
  and 3,209 of statements.
- **At commit a53e1bd,** seeds 9931 to 9941 and 9943, by someone who wrote none of the code: 194 faults and
  1,804,948 transfers, on 4 or 10 validators. Seven runs had liars (`mixed`, junk, replays, padding), two had
  k = 0 or 1, and one ran at 20,000/s. All fifteen verdicts were tested and kept in every run.
- **At commit abba488,** seeds 9960 to 9968, by another such person, on a busy machine: 156 faults on 4 or 10
  validators. Eight runs kept every promise. In the ninth, seed 9966 with `--rate 10000`, four fares expired after a
  stall of 13 s while newer ones overtook them. The client now sends its oldest first.
- **At commit 767ca2f,** seeds 9970 to 9975, by yet another: 94 faults. Five runs kept every promise. Seed 9970 failed P6
  through a race in the recording, which could be stopped between noting transfers and handing them to the client.
  With that mended, and the change read by a second person, it passes.
- **100 validators,** seed 9950 with `--liars 20 --lie mixed --rate 500 --accounts 20000`, which ends by killing them all.
  It broke P6 three times, and nothing else. Each row is one run, after one more change.

  | | Fares that expired |
  |---|---|
  | At a53e1bd | 7 of 4,752 |
  | The client follows no hint for long (abba488) | 11 of 4,971 |
  | It moves retries on when others overtake them (767ca2f) | 5 of 4,981, all from the recording's last instant |
  | The recording's race is mended | None of 4,452 |

- **At commit ac22586,** seeds 10100 to 10114 and 9966 again, by someone who wrote none of the code: 241 faults and 2,422,698
  transfers, on 4 to 100 validators, twelve runs with liars. Seed 9966 now kept P6, but one answer in it called an ordered
  transfer `unknown`. That is fixed, and every other verdict was kept.
- **At commit dadd4b1,** seeds 10200 to 10214 and 9966 unchanged, by another such person: 274 faults and 2,860,319
  transfers, on 4 to 100 validators, eight runs with liars and three with k = 0. All fifteen verdicts were tested and kept in every run.
  Checks: P1 5,950,987; P2 1,147; P3 122,651; P4 228,595; P5 22,748; P6 994,271. In two runs the faults stopped the chain for longer than
  a fare lives, and 21,359 expired. So did 63 that were caught between two outages, though newer ones got through the gap.
- **At commit f50fc34,** after the lanes were rebuilt, by someone who wrote none of the code: seeds 11000 to 11071 and 11200 to 11211, on 4 to 10 validators, 54 of them with liars, and two runs
  on 7 validators and a follower on separate machines, with power cuts, partitions, and wiped and old disks. In 31.2 million transfers no honest lane was closed.
  Checks: P1 56,344,898; P2 8,920; P3 505,920; P4 1,247,885; P5 100,739; P6 7,683,982. **Seed 11019 broke P6,** as the next section tells, and seed 11046 left it untested. No other verdict was broken.

## A failure that is still open

**P6 can break after an outage when the cores are nearly full.** With five nodes on one core, `faults --seed 9966 --burn-us 5 --init-arg=--block-transfers-max=11000`
starved this many fares in each run, before and after the gateway began to admit the oldest first:

| Offered a second | `c3df57c` | `89839a6` |
|---|---|---|
| 4,500, which that core can only just carry | 452; 20,016; 11,617 | 845; 0; 0 |
| 3,000 | 706; 919; 0 | 9; 0; 0 |
| 2,200, on a slower core | 0; 31; 0 | 0; 0; 0 |

The 845 look like want of capacity. The 9 expired while newer fares were ordered, and two causes are suspected. A batch that too few nodes got waited 18 blocks to go again,
which is since fixed, though these runs were not repeated. And the client left a transfer at a slow gateway that still brought certificates, however near its expiry. It now moves one after half of its life at the latest.
[The journal](../starved-cores.md) has the earlier evidence.

With the new lanes, nine such runs on other and perhaps faster cores starved none. **But liars can supply the load.** On 8 cores this starved 26 fares, and in three repeats of seven 2,513, 11,245 and 17,203:

    tollway-rig faults --seed 11019 --validators 10 --k 1 --rate 5000 --seconds 60 --liars 2 --lie bury

Three causes were [found by counting, and fixed](../forwarding.md#a-broken-promise-and-its-three-causes): forwarders retried by the clock and made copies, liars' junk was checked at
full pace however far the budget fell, and their long batches took more than an equal part of a cut. **It still broke in 3 runs of 10 afterwards,** by 632 to 929 fares, on a machine that other work had
overloaded. With the new client and leaders, at `331b068`, it broke in **1 run of 12** on idle machines of 8 cores, by 949 fares. That cause was not found.

**Since then** three more causes were fixed: [a gateway took more old fares than it could carry](../bugs/bug-older-fares-wait.md), and on full cores
[requests lowered the budget and forwarders sent copies](../bugs/bug-backlog-slows-its-own-draining.md). Both runs still break P6:

- **Seed 11019** did in 6 runs of 6, by 23,694 to 42,322 fares, on 8 cores of which the host took up to a third. They ordered about 5,000 a second, and the backlog needs about 8,000.
  With less junk checked, which was then undone, it broke in 2 more runs of 2, one of them on quiet cores. [Junk still takes its lanes' part of the capacity](../bugs/bug-backlog-after-outage.md).
- **The outside check's `starved`** offers 6,500 a second to one core, which carried about 4,300. So 40 to 43% of the riders' fares expired, and 33 to 40% at c475940. It has not been run on a core that carries its rate.
  [Of the hot sender's](../bugs/bug-hot-sender-starved-under-overload.md) 4 to 6% expired, and next to none at c475940.

In the last outside check, at `0f38f4b` with seed 730419, only `starved` broke a promise: 30% of the riders' fares expired, and 8 of the hot sender's 129,692. The loads of `bury` and `false-refusals` missed their start, so those two showed little.

## What was run on separate machines

Four runs of a release build of commit 9108f09, by someone who wrote none of the code.
A second such person repeated runs 2 and 4 at b5a76da, with their schedules and limits unchanged and new
seeds, 8821 and 8822. A third repeated them at a53e1bd: run 2 with the seed that had failed, 8821, and run 4 with 9922.
Each run was made once, on 16 validators (f = 5) on virtual machines of 8 cores and
1 Gbit/s, in four sites 10 to 25 ms apart, with k = 3 and a 25 µs burn. Every vote was logged. A power cut
dropped all unsynced writes, and the process was started again within about a second. Partitions dropped
packets, and clocks were really set.

| Run | Load | Transfers | Faults |
|---|---|---|---|
| 1, 225 s | `load` at 90,000/s and `record` at 1,000/s; 12 million accounts | 19,795,582 | Two wiped disks, two old ones and a balance corrupted in memory, all at once. Then power cuts of five others, so that the quorum needed all that had recovered. Two-way and one-way partitions, with and without a quorum. Two pauses, a full disk and clocks 30 s ahead and behind, all at once. Two power cuts of every validator, 25 s apart |
| 2, 140 s | The same | 12,021,554 | The same kinds, closer together and on other validators, with two corrupted. The five others were killed. The two cuts of every validator were 11 s apart |
| 3, 100 s | `record` at 3,000/s; 100,000 accounts | 310,274 | 21 drawn at random: four power cuts of every validator and four of one, ten partitions, two pauses, and three disks wiped at once |
| 4, 70 s | The same | 218,812 | Five liars (`mixed`), two power cuts of every validator, and a partition that only the liars bridged |

| Verdict | Checks in the four runs | In runs 2 and 4 at b5a76da | In run 2 at a53e1bd | In run 4 at a53e1bd | Result |
|---|---|---|---|---|---|
| P1 | 33,441,294 | 12,654,587 | 12,237,842 | 466,884 | Kept, through every power cut of the whole network |
| P2 | 1,225 | 541 | 396 | 135 | Kept |
| P3 | 42,007 | 16,363 | 36,327 | 13,186 | **Broken once**, in run 1. Kept since |
| P4 | 191,625 | 77,575 | 57,879 | 16,437 | Kept |
| P5 | 25,154 | 10,708 | 7,272 | 2,414 | Kept |
| P6 | 263,964 | 144,510 | 29,359 | 115,260 | **Broken** in run 2: 3,037 times, and 3,297 at b5a76da. Kept at a53e1bd |
| `spendable` | | | 22,918 | 6,013 | Kept |
| The feed | | | 23,993 | 9,153 | Kept |
| Six others; not statements | | 24,543,924 | 24,101,972 | 453,783 | Kept. Only validators with full disks ended by themselves |

- **P3.** The corrupted validator executed a payment from the false balance, and showed the resulting root
  before the true one was carried. It vouched for no wrong root, and repaired itself. Commit 212fc9e checks a
  leaf before changing it, and in each repeat both corrupted validators stopped at that payment.
- **P6.** The two close power cuts stopped the chain for about 23 s, and left two million transfers waiting.
  While that backlog drained, single fares with a life of 20 s fitted 17 blocks in a row and expired. Gateways
  now share their queues among callers. At a53e1bd the chain stopped for as long, and no fare that was owed a
  place went without. That is one run, and the recorder's fares came from an address of their own.

Every row of `load` was certified in the end: 31,420,495 in runs 1 and 2, where `audit` found each at its
position and every balance right, and 11,864,635 in each repeat, with a p99 of 39 to 40 s.

| At 90,000/s | Cases | Time |
|---|---|---|
| Voting again after a wiped disk | 3 | 12 to 24 s |
| After an old disk | 4 | 11 to 15 s |
| After a corrupted balance | 3 | 8 to 12 s |
| After a restart, having been down for 8 s; for about 18 s | 5; 5 | 8 to 12 s; 14 to 21 s |
| No new block, with five validators out | 6 | Never 2 s |
| No new block, around one power cut of every validator | 2 | 6.4 and 7.6 s |
| The first block after a partition without a quorum ends | 3 | 0.5 to 3 s |

In run 3 that last figure reached 4 s, and once no block came while five validators were cut off one way
for 3 s, just after two such partitions. These times are of the first four runs, and come from polling
each status five times a second, on machines whose speeds vary.

**At dadd4b1,** a fourth such person repeated runs 2 and 4 with their schedules and limits unchanged, and seeds 31101
and 31102. The machines had 2 cores, so run 2's load was 20,000/s. There were 3,015,635 transfers, and every verdict was kept, but for
that on statements, which was not tested. Checks: P1 3,485,310; P2 474; P3 52,364; P4 69,053; P5 9,674; P6 144,599. Wiped, old and
corrupted validators voted again in 9 to 13 s. The five that were killed took 25 to 31 s, since they had no snapshot yet and replayed from genesis.

**At commit 2015031,** someone who wrote none of it made four runs on 13 validators and 2 followers of 2 cores each, at 12,000 to 20,000/s. They had power cuts,
one-way partitions, pauses, wiped and slow disks, packet loss, a clock set forward, and in two runs three liars. With 24 runs of `faults`, that was 517 faults and 10.5 million
transfers, and every verdict was kept. Checks: P1 21,407,533; P2 3,077; P3 253,576; P4 611,569; P5 44,118; P6 4,408,529. The same runs at 08d12f1 had broken P4
31 times: a node with a gap in its history called transfers that were certified long ago `pending`.

Not tried on separate machines: more than 16 validators with the checker, liars at the peak rate, other values of k,
and writes torn inside a 4 KiB block. In runs 1 and 2, P6 was owed only in the last 20 to 25 s, and balances were read one at a time,
never as a whole list by the checker.

**At commit 89839a6,** after the node was rebuilt, by someone who wrote none of the code. Two runs on 7 validators and a follower had power cuts of single nodes and of all, partitions,
a pause, wiped and old disks, and bursts of nearly twice the capacity. Ten more were of `faults`, five of them with liars. In 6.0 million transfers every verdict was kept, with these checks:
P1 8,171,616; P2 1,518; P3 92,183; P4 193,715; P5 17,058; P6 995,678. The same person made the runs [on starved cores](#a-failure-that-is-still-open), two of which broke P6.

## Simulation

Before it ran the real client, seeds 60,000 to 62,499 passed at dadd4b1, and 9,250 others at earlier commits. The tests fail if one of
these rare paths is missed, both by seeds 0 to 199 and by the written plans.

| Path | Seeds of the 200, in one run |
|---|---|
| An executed block is rolled back | 15 |
| More than k blocks are unfinalized | 32 |
| A view is skipped while the hot sender is at its limit | 106 |
| A transfer is ordered that a reserve one block longer would refuse | 174 |
| A block leaves out a transfer for want of reserve | 143 |
| A new account spends | 136 |
| A node repairs a divergence | 19 |
| A validator is seen to stop voting | 39 |
| A batch that was repaired is committed | 62 of 80 |
| A lane expires, is written again in the same place, and that batch is committed | 26 of 80 |
| A lane is closed for a fork | 7 of 80 |
| A transfer is forwarded; is recalled | 62; 50 of 80 |
| A leader is evicted; a term is abandoned | 186; 147 |
| An honest leader is replaced; a lying one | 182; 58 |
| A client concludes that a transfer is refused; that it has expired | 137; 163 |
| Overload is judged without faults; after them | 4; 5 |
| A node fetches a snapshot in a recovery during which its peers prune | 3, and a plan forces it |
| A validator notices that its journal lacks votes, amid other faults | 21 |
| A disk is lost before some validator's first vote | 5, and a plan forces it |

At commit 9a7647d, 5,008 seeds from 9100000 passed, and so did `flood-onset.ron` with 60. At f50fc34 so did 1,000 more, and 300 with `--overload`. Of 1,008 with `--overload` at 9a7647d, from 9200000, **one failed.** In seed 9200586 a hot sender
got 0.77 of its equal share, where the verdict demands 0.8. [The client's pause before a trial](../client-retries.md) was the cause, and is fixed. In `flood-onset.ron` one seed in five
gave a share near 0.84, because the client took honest nodes for slow ones as the overload began. Now that gateways state their queues, the least in 24 seeds is 0.88, and the next 0.93.

At `331b068`, with terms, 5,040 seeds from 9100000 passed, and 1,008 with `--overload` from 9200000. **Seed 22 of `flood-onset.ron` failed,** of 60: a light client waited just over its three blocks.
That and three plans like it had [three causes](../bugs/bug-light-client-waits-under-overload.md), which are fixed.

At 3b3c4af, about 3,500 seeds from 9400000 and 700 with `--overload` from 9500000 were run to a result. Four of the first kind failed, with three bugs: [a first vote](../bugs/bug-first-vote-while-not-voting.md) and
[a long bound](../bugs/bug-long-bound-after-slow-disks.md), which are fixed, and [a validator that trails](../bugs/bug-never-in-time-to-vote.md). At 197c563 the checks caught all 28 planted bugs.

### Five lying leaders in a row

| Five in a row | Longest commit gap, s | Longest wait, s |
|---|---|---|
| `stall` | 2.5 | 2.5 |
| `late` | 1.2 | 1.4 |
| `slow-proposal` | 1.0 | 2.5 |
| `postpone` | 2.5 | 2.5 |
| `slow-quorum` | 3.0 | 3.1 |
| `slow-quorum,slow-answers,bare-quorum` | 3.5 | 3.6 |
| `just-in-time`, of which the first keeps its term | 0.7 | 1.0 |

Each is one seed. **A real network's order can have a longer row,** and from the fourth eviction on each raises the bound, and so what the next liar may take.

## Fuzzing

With the same edits drawn by `bolero`, all but the lanes' messages and the proofs of misbehaviour were run once with a million inputs each, and none failed. The first engine gave each 10 million, at commit df75232.
