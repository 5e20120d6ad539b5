# Taking a slow validator's execution off its vote

**Problem.** [Among 100](runs/full-network.md) at 90,000/s with 33 out, one needed machine lost over four of its eight cores, and executed 66,000 to 70,000/s. The chain went at that speed:
the p99 was 11 s after a crash, and 59 s under `scatter`. No sharing of lanes can help a machine that cannot execute the honest load.

**Decision.** Such a node takes the state from a peer's write set, and checks it against a root that f + 1 validators computed. [docs/adoption.md](../docs/design/catching-up.md#adopting-states) has the rules.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What travels | The words of the state's trees that differ, as varints of a gap and an exclusive or | Executing without the burn would need no peer, but the burn stands for real work, so that gain would be false. Whole leaves would take 128 bytes for each account |
| When a write set is made | By every validator, after each block | On request it would cost nothing in calm. But the endorsement could not then name its hash, so each of 33 liars could cost the slowest machine a pass over the tree. Nor could a returning node have any, since old states are dropped |
| How endorsements travel | In the next frame: 100 bytes for each block | Asking for them adds a round trip. Signing them would let them be relayed, which nothing needs |
| A block that is being executed when its write set is needed | The execution is given up | Finishing it fails once one block takes over k - 1 intervals, as a block of the floor's size nearly does on that machine |
| k = 0 | Nobody adopts | The root is needed before the block is notarized, and k = 0 is there to compare with |

## Measurements

All are from `tollway-rig model`, on 12 cores with IFMA while the machine's other cores were busy. No audit found a wrong answer. Each figure is one run unless several are given.

Three of ten are down from second 2, and seconds 6 to 28 are judged. "As little as possible" adopts only when it is behind.

| The needed slow machine | Policy | p99, ms | Median, ms | Its time spent on executions that ended |
|---|---|---|---|---|
| Loses 66% | As little as possible | 982 | 608 | 3% |
| | Rests | 973 | 583 | 0% |
| | **Rests, and drops its signature duty** | 916 | 540 | 0% |
| Loses 42%, and just keeps up | No adoption | 818 | 480 | 90% |
| | Rests only if it takes over an interval | 813 | 481 | 64% |
| | Rests from 80% of an interval | 780 | 483 | 18% |
| | **The same, and drops its signature duty** | 735 | 461 | 56% |

- **"As little as possible" adopted just as much:** 43 of 44 blocks. It starts on a block, gives it up when a vote needs the state, and so never has a free core. Its own clients waited 84 ms to be taken in, against 7.
- **Dropping the duty gained most,** which we had not expected. The machine that just keeps up then executes most blocks itself again.
- Differences of under about 70 ms in a p99 are noise here.
- What remains is the stalls themselves. A process that is stopped for two thirds of the time is late in each step of a vote: a commit took 244 ms there, against 130 with nobody down.

**Before and after,** in turn, with the machine that loses 66%, three down from second 2, and seconds 6 to 17 judged. The later build has other changes too. The last run was stopped before its audit.

| | p99, ms | Committed a second, of 11,760 |
|---|---|---|
| `5506e895` | 7,611; 6,083; 7,647, and rising | 8,194; 9,401; 8,775 |
| With adoption | 855; 904; 877 | All |

**What it costs in calm.** Among four validators of two cores, at 60,000/s with no burn, making write sets took a block's execution from 27 and 27 ms to 31 and 35. The p99 was 535 to 538 ms
and the CPU for a transfer 10.1 to 10.4 µs, with and without.

**Returning.** After 30 s down, with 115 s of history, the three voted again in 6.5, 6.9 and 8.7 s. The last was on a slow machine.

## What the full network corrected

The first run among 100 committed all of the load with 33 down or scattering, though the slowest machine lost five cores. The last of the 33 voted again after 10.3 s. Three things were wrong.

- **Too many rested.** A node was slow if it took over an interval, or if others had finished within 80% of one *from its own start*. So one that merely started late was slow, and under a paid flood 40% rested and left their
  signature duty. Too few then vouched, and every node verified everything, the slowest too. Now the others' time counts from the block's arrival, a node rests only if they take under 80% of its time, and it leaves
  its duty only at 1½ times theirs. In the second run about a tenth rested. In the model under overload, the first rule committed 21,000 to 22,100 a second in three runs, and the second 22,200 to 23,200 in four.
- **A write set comes just as the next cut does,** and the slowest machine took 85 ms to apply it. Such a node now waits for that block's commit. The model cannot show a gain in the p99: 862 and 927 ms
  before, 888 and 949 after. The median fell from 505 and 529 to 488 and 489, and that node's own clients waited about 25 ms longer to be taken in.
- **A resting node waited only an interval for a write set.** In the second run the other machines were slower, and needed over that to execute a block. The slowest one's reported capacity fell to 9,000, which suggests that it
  began every block and gave it up. A far slower node now waits as long as its own execution would take, and gives a trial up after an interval. This has not been timed among 100.
  In the model, under `paid-flood,boast-holdings,no-votes` with a steal of 70%, the p99 went from 897 and 859 ms to 839 and 810. The run of 839 has no audit: reading one node's balances timed out on its full core.
  **Letting every resting node wait that long was worse:** 10,807 and 2,499 ms against 1,605, on a busier machine. When all are saturated several rest at once, and fewer than f + 1 may then be executing.

The second run was far worse under lies, with a p99 of 13 to 22 s, but votes hardly waited for states: 0.8 s in ten on the worst machine. Its time went on deriving large blocks, and on evictions.

[adoption-trial.patch](trials/adoption-trial.patch) has the switches for these races. It applies to the commit "Rest only where others are far quicker".

## The budget

At 185,000/s, blocks had fallen to the floor and stayed there. A node that was a moment late with one block counted all of it as backlog, and halved its report. Now only the work that remains counts, and none that f + 1 have
endorsed. We kept the term for a backlog that all share, since a fill of 98% would take most of a minute to drain one. Its own gain was not measured.

**200,000/s was not reached, and no control law would reach it on those machines.** At 150,000/s the median one had 1.4 idle cores, not the 2.8 that we had supposed, and two thirds could execute about
178,000/s. Under overload the same block took a fifth longer. The second run ordered 133,000/s on slower machines, where most nodes verified four fifths of the signatures.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### When a node adopts

`core/adoption` decides, and `node/executor` runs it.

- **It is behind.** Once two blocks await execution, it fetches their write sets. It uses one that it has when the block's turn comes, and gives up an
  execution for one when the next vote needs the state. This is also how a returning node replays.
- **It rests.** An execution is *slow* if it took over 80% of an interval, and f + 1 others endorsed the block in under 80% of that time. After two in a row the node
  leaves its cores to its votes. It adopts the next 4 blocks, then 16, then 64 at a time. It executes one in between, and any that is small enough.

A resting node that took 1½ times as long as the others is one that a bare quorum would wait for. It goes off duty for signatures, and gives an execution up after an interval.
With k of 3 or more it also applies each write set only once the next block is committed, so that this falls between two rounds of votes.

Its budget goes only by what it executes.

### What liars can do

| They | It costs |
|---|---|
| Endorse a false root | Nothing: they are only f |
| Never endorse | Nothing, if f + 1 honest validators keep up. Otherwise the chain goes at the speed of the slowest of the fastest f + 1 |
| Endorse until a node rests, and then stop | That node waits one interval, or up to k - 1 if it is far slower, once, and then executes |
| Endorse, and do not serve | 80 ms and a round trip, after which twice as many are asked. Each liar then goes to the back of the queue |
| Serve a false write set | A hash. Where only a committed block tells the root, one try at applying it, and then executing that block |
| Ask for write sets | A copy from memory, within their share of the link |

Adopting takes the time in which f + 1 validators execute, about two round trips, and the time to apply. With k = 1 that is seldom within a block's time.
It saves only the work beyond updating the state's tree, so with no burn it saves little.
