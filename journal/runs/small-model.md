# One machine that shows what 100 do

**Problem.** Three times, fixes passed on one machine and failed on the full network. Among 16 on one machine, with no burn, `scatter` cost about 10 ms. Among 100 it cost 23 s.
With a third out, every quorum needs the slowest honest machine, and `bench` had no slow machine. It had no outage and no cap on links either.

**Decision.** `tollway-rig model` keeps the ratios and drops the count. Ten validators have one core each in place of eight, an eighth of the accounts, the floor and the link,
and the whole burn. The rate, 11,760/s, fills the honest lanes' equal parts to 89.6%, as 90,000/s does among 67 of 100. A round trip of 50 ms makes a calm commit as long as among 100.
Each scenario is a plain `bench` command, so any of it can be changed. [docs/measuring.md](../../crates/rig/README.md#the-full-network-in-small) is the manual.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to slow a machine | SIGSTOP and SIGCONT, in random stalls. That stops every thread at once, as a busy host does, and needs no privilege. | A cgroup quota needs root. A larger burn on one node would slow execution and not votes. Neither was tried. |
| How to cap a link | In `tollway-rig node`, with flows taking turns a packet at a time. | `tc` needs root. One queue for the whole link would put votes behind snapshots, which separate connections do not. Neither was tried. |
| How to diverge | Tell the node, as the simulator does. | Overwriting a balance, as `tests/recovery` does, needs a search of a paused node's memory. |
| Who returns | One of the three victims returns on a slow machine. T5 is about the last of 33, and some of any 33 are slow. | With all at full speed the model shows only the median: see below. |
| How much to steal | A constant for each kind of processor. | Fitting it by a trial at each start would give a faster node a harder test. |

## Fitting the steal

The slowest of the full network executed a block in 457 and 428 ms, and the median in 249. A script that came before this command found that a steal of 40% gives that with AVX-512 IFMA.
We first took 40% for every machine, **which was wrong.** These are single runs of `b5fae94` on a processor without IFMA, two at a time on 32 quiet cores:

| Steal | The slow one executes in, ms | `crash`: p99 while down, ms | `crash`: the three vote after, s | `scatter`: p99, ms | `scatter`: committed |
|---|---|---|---|---|---|
| None | 267 | | | | |
| 34% | 508 and 516 | 2,443 | 13.5, 14.0, 28.3 | 68,095, in 50 s | 58% |
| 40% | 581 and 584 | 8,391 | 11.2, 11.4, 31.7 | 106,431, in 70 s | 49% |
| 45%; 46% in `scatter` | 612 and 618 | 9,375 | 10.4, 10.4, 38.2 | 101,183, in 50 s | 46% |

From 34% the slow validator executes 96% of the time or more. It can hardly carry the honest load, and no design could meet T3 with it. The inverse of the time to execute falls about evenly with the
steal, which puts 450 ms at 28%. The model uses that without IFMA. The victims at full speed voted within T5's 15 s in each of these runs, so a model without a slow victim would have passed.

## The model beside the full network

Three runs of each build, in turn, with seeds 1, 2 and 3, on 32 cores of an AMD EPYC without IFMA, so with a steal of 28%. The first build is `b5fae94`'s node with this rig, and the second is `91e9e7d`.
Two scenarios ran at once, on 12 cores each. To save time `wipe` had `--seconds 80` and `diverge` had `--seconds 45`. All 24 audits were clean, and each compared all ten nodes.
During the first run of `b5fae94` the machine's own host kept its cores waiting for 122 s in all, against 0.5 to 12 s in the others. That run is the worst by far, and is left in.

| | Figure | Target | Full network, `b5fae94` | Model, `b5fae94` | Model, `91e9e7d` |
|---|---|---|---|---|---|
| `crash` | The slowest executes a calm block in, ms | | 457 and 428, with 33 down | 901; 577; 508 | 578; 453; 492 |
| | p99 while they are down, s | | 2.1; 2.6 | 13.4; 3.1; 2.2 | 3.2; 3.0; 3.3 |
| | p99 over 120 s, s | 1 | | 13.3; 2.4; 2.1 | 2.8; 2.6; 2.9 |
| | p99 from 3 s after the failure, s | 0.75 | | 13.3; 2.5; 2.1 | 2.9; 2.6; 2.9 |
| | Longest commit gap, s | 1.5 | 1.1; 1.6 | 3.1; 1.4; 1.0 | 1.1; 1.1; 1.3 |
| | The last votes again after, s | 15 | 61; 59 | 21.3; 23.4; 23.0 | 22.0; 22.8; 24.9 |
| | The median one, s | | 23; 15 | 12.1; 13.9; 14.2 | 14.4; 14.1; 14.3 |
| | Honest terms that ended early, the victims' three among them | | | 6; 3; 5 | 5; 5; 5 |
| `scatter` | p99 from second 10, s | 1 | 24, in a run of 40 s | 106; 82; 75 | 87; 80; 87 |
| | p99 of the transfers due in second 15, s | | | 110; 24; 22 | 23; 21; 20 |
| | Committed, of the load | | 71% | 50%; 57%; 62% | 59%; 62%; 56% |
| | Longest commit gap, s | 3 | | 2.4; 2.4; 2.2 | 2.5; 2.5; 2.1 |
| | Longest wait, s | 5 | | 112; 103; 83 | 104; 94; 104 |
| | Fares that expired, thousands | 0 | 2 | 324; 248; 199 | 261; 221; 260 |
| `wipe` | The last votes again after, s | 30 | None of 6 in 75 | 29.4; 27.2; 27.4 | 28.8; 27.6; 26.7 |
| | The median one, s | | | 18.3; 17.7; 17.6 | 17.9; 18.0; 17.3 |
| `diverge` | The last votes again after, s | 30 | | 8.3; 8.7; 9.5 | 10.0; 9.2; 9.5 |

The model shows all three failures in every run: the wait with a third down, the collapse with a third lying, and the slow return after a crash. The last to return was always the slow victim, which spent
over four fifths of that time catching up.

**What the fixes between the two builds cost:** nothing that three runs can show. The busiest validator's CPU for a transfer in `crash` was 76.2, 72.3 and 71.8 µs before, and 73.6, 71.6 and 74.2 after.
The later build's p99 in `crash` is above that of the two quiet runs of `b5fae94`, by 0.2 to 0.8 s, so a cost of that size is not ruled out. `wipe` has the same outage, and single seconds of it ranged from 1.0 to 2.8 s.

`pause`, `cut-off` and `scatter-and-vote` ran only once, at `b5fae94` with the steal of 40% that proved too high. They gave a p99 of 5.9 s, 5.5 s and 105 s, and the first two a last return of 34 and 36 s.

## Where it misleads

- **It passes a wiped disk, which the full network fails.** The model met the 30 s in every run, where none of 6 was back in 75 s. We did not find why. The model's chain is only 40 s old, and three nodes ask for it at once
  and not 33. So a pass in `wipe` says nothing yet. Try a later fault and a longer history first.
- **It flatters the last return** by more than half: 23 s against 60. The median is about right. The worst of three is not the worst of 33.
- **`diverge` is the easy case.** The node is told at once, its own snapshot is sound, and it is 10 s into the chain. With a steal of 40%, though, the slow victim was not back in 30 s.
- **It overstates the collapse.** Its attack lasts 70 s and the full network's lasted 40. Once waits pass a fare's 25 s of life, fares expire and are signed again, and the p99 leaps. Compare the share that commits.
  That is lower too, perhaps because without IFMA the liars' junk costs more to check.
- **`crash` sits on a cliff.** The slow validator has little time to spare, so whatever else takes from its core multiplies the wait: 13 s in the disturbed run, and 8 s with a steal of 40%.
  Even quiet runs differ by a second. Discard no run, but read the time to execute a calm block beside each. It came out nearer 500 ms than 450, so 28% is a little harsh here.
- **One core is not eight.** Votes, signature checks and execution share it, and a stall stops all three. A change that uses more cores gains nothing here, and a change of priorities may gain too much.
- **Nothing that grows with the number of validators shows:** votes to check, frames to send, lanes to repair. Three liars are all leaders, where 33 have 30 more. After seven evictions a slow validator leads.
- **Links and disks are kind.** Every round trip is the same, nothing is lost, clients have no delay and no cap, and all ten share one disk. The cap is above the transport, so it does not
  exercise the transport's own queues and timeouts. We did not measure what the cap changes.
- **The steal of 40% with IFMA is the earlier script's.** This command has not been timed on such a processor.

## Busy machines

**Problem.** On a quiet machine the model passed what 100 failed. Under the flood it gave 0.3.0 a p99 under 0.8 s, where they gave 17. Its median machine had a third to spare, so no backlog lasted.

**Decision.** `model busy busy-crash busy-flood` add what was missing. The sections above are of the other scenarios.

| Among 100 | In the model | Not chosen |
|---|---|---|
| The median machine executes 86% of the time under the flood | A burn of 35 µs | With 30 µs, one run of following had no backlog. A cap on blocks would hide gains in capacity, and was not tried |
| The slowest derives four or five times as slowly | A steal of 75%, in stalls of 4 ms | Long stalls mostly delay messages |
| Messages queue there, and its word that it holds a batch comes late, so cuts are missed | `--slow-delay-ms 30`, with round trips of 24 ms | Among ten a leader may cut ten times as far ahead, and scaling that would change the product |
| A sync takes 2 to 5 ms | The real disk, which took 2 to 5 | A sync that only sleeps |
| The top-up service sends 9% of the load | `--top-ups 1000`. It sent 30% | |

### How well it tells 0.3.0 from following

**With its defaults it does not.** It does show the disorder of the backlog, which it did not before. These are `dev` builds under one load tool, on 12 cores with IFMA while other cores were busy. Each cell has one figure for each run, in ms.
The p99 is from second 5 in calm, from 3 s after the kill, and from second 10 of the flood. The 100 are [one pair of runs](following-among-100.md), with the p99 from second 13.

| | Code | p99 | A commit | Longest gap | Worst wait | First in, first out | Among 100: p99; commit; worst; first in, first out |
|---|---|---|---|---|---|---|---|
| Calm | 0.3.0 | 580 | 59 | 504 | 678 | 603 | 651; 77 to 135; 1,192; 1,026 |
| | Following | 584 | 62 | 506 | 718 | 604 | 642; 103 to 123; 1,302; 680 |
| Killed | 0.3.0 | 734; 712 | 134; 132 | 1,175; 919 | 1,278; 1,616 | 1,274; 1,002 | 1,187; 320 to 421; 3,545; 2,677 |
| | Following | 767; 778 | 137; 149 | 1,153; 929 | 1,263; 1,143 | 1,231; 912 | 957; 253 to 283; 3,037; 1,902 |
| Killed, `--steal 85 --slow-delay-ms 10` | 0.3.0 | **1,801** | **532** | 1,322 | 2,029 | 1,848 | |
| | Following | **648** | **110** | 1,244 | 2,343 | 1,469 | |
| Flood | 0.3.0 | 10,935; 1,587; 7,691 | 272; 211; 306 | 1,999; 1,586; 1,610 | 13,639; 2,755; 9,983 | lost; 1,586; 1,895 | 15,055; 620 to 867; 24,575; 8,837 |
| | Following | 7,475; 11,503; 13,351; 1,206 | 325; 422; 449; 299 | 1,944; 1,840; 1,784; 1,914 | 12,015; 14,079; 15,039; 3,375 | 2,703; 4,352; 4,083; 1,914 | 15,567; 452 to 768; 23,295; 9,149 |
| Flood, `--burn-us 30` | 0.3.0 | 9,079 | 348 | 1,541 | 13,343 | 3,066 | |
| | Following | 1,017 | 268 | 1,717 | 2,063 | 1,717 | |

The audit of 0.3.0's first flood timed out as it read the balances, just as other work took the cores, and that was not traced. The same work was there as following's first flood began. The other audits were clean.
Two more runs with a kill shared their cores throughout, and are left out. A first flood of 24 s, with an earlier build of following, gave a p99 of 8,223 and a worst wait of 10,311 against 2,381.

### Where it still differs

- **The flood has two outcomes.** In five of the seven runs at 35 µs a backlog lasted, and the worst wait was three to five times that of first in, first out. In two it drained within seconds. The pair at 30 µs looks like a ninefold gain,
  and is probably that chance. **Never judge by one pair.** [The simulation](../oldest-first.md) shows the disorder in every seed, and needs no quiet cores.
- **Under the flood, following commits more slowly here, and more quickly among 100.** Its slowest validator derived in 40 to 83 ms, against 22 to 31 with 0.3.0, and the median in 6 to 10. That was not traced.
  The late messages may be the cause, since following costs a slow validator one more message.
- **With a third killed the defaults are too kind.** A commit takes 135 ms where the 100 take 250 to 420, and following gains nothing. The harsher row overstates the gain, in its one pair, and there 0.3.0 evicted four honest leaders,
  as the 100 evict them. A steal of about 80% with a delay of 10 ms is the next thing to try as the default.
- **Missed cuts are not counted.** Less an interval and a commit, the p99 leaves 20 ms in calm and about 100 after a kill. Among 100 it leaves about 40 and 190 to 320.
- **The backlog is half as deep,** since the lies begin with the load and their onset is shorter. Liars' gateways also drain more quickly among ten, so they hold fares for less long.
- Calm commits take half as long as among 100. One core still stands for eight, and nothing that grows with the number of validators shows.
