# Runs among 100

## Does the small model predict the new lanes?

**The question.** Capacity by attendance, vouches, fewer claims, the round beside the batch and the client's windows were all measured among 4 to 16 validators.
Their costs grow with the committee, and 32 cores cannot run 100 validators at 90,000/s with the burn. Do T1, T3, T4 and T5 move among 100 as they do in the model, and if not, in which stage?
No smaller network answers it, since both failures need a bare quorum of 67 with its slowest machine.

**The runs.** One of each, at `e9c0747d`, on 100 machines of 8 cores with IFMA in five sites, with links of 1 Gbit/s and 12,500 rounds of burn. All six audits were clean.
Other tenants took 0.2 cores of the median machine, 2 of the tenth worst, and up to 4.8 of the worst. Which machines were worst changed from minute to minute. In 0.1.0's earlier runs the worst lost 3.

| Run | Seconds judged | p99 | Committed a second | Longest gap | The slowest needed machine |
|---|---|---|---|---|---|
| Calm, 30,000/s | 10 | 659 ms | All | | |
| Calm, 90,000/s | The last 20 of 30 | 659 ms. Single seconds before those had up to 704 | All | | |
| Calm, 150,000/s | The last 10 of 20 | 674 ms | All | | |
| Calm, 185,000/s | The last 10 of 20 | 8.3 s | 150,000 | | |
| 33 killed, 90,000/s | The 30 that they were down | **11.0 s** | 67,000 | 3.4 s | Lost 4.3 cores, and executed 70,000/s |
| The same 33, with 0.1.0 | The same | 16.9 s. Its calm seconds had 798 to 838 ms, against 671 to 728 | 67,000 | 2.3 s | Lost 4.1, and executed 69,000/s |
| 33 killed, the five slowest among them | The same | 908 ms | All | 0.7 s | Lost 2.9, and executed 93% of the time |
| 33 tell `scatter,no-votes` | 10 to 70 | **59 s,** and 622,000 fares expired | 64,000 | 1.7 s | Lost 4.5, and executed 66,000/s |
| The same, the five slowest among the liars | 10 to 40 | 1.9 s, and none expired | All | 0.6 s | Lost 2.5, and executed 92% of the time |

The runs with the slowest among the 33 are a diagnosis. They meet no target, since the targets leave slow machines in. 0.1.0 was not run under `scatter` on these machines.

After the first crash, the 28 that kept their disks voted after 7.5 to 27.8 s, with a median of 8 and three over 15. The five that were wiped took 13 to 17 s, with under a minute of history.
The chain was committing only 74,000/s for the first 8 s of that, which flatters them: where it carried all 90,000, only 2 of 33 were back when the run ended 10 s later.
There the p99 rose from about 880 to 1,180 ms as they came back.

**What they show.**

- **The model left out a machine that cannot execute the honest load.** With a third out, the chain commits exactly what that one machine executes, while the median one has over four cores idle.
  No sharing of lanes helps. The cure has to take that machine's execution off its vote, for instance by letting it go on from a state that f + 1 validators vouch for. That is not built.
- **Where every needed machine can just carry the load, the model was about right.** The rest of the wait is again the slowest voter: a commit takes 232 ms with 33 down, against 98 in calm.
- **In calm, a commit is 62 ms above its floor,** and it is as slow at 30,000/s as at 90,000/s to judge by the p99. Intake fell from 80 ms to 1.7, deriving from 12 to 6.4, and saving from 18 to 0.1, but the commit only from 113 to 98.
  The leader is 5 ms late and proposes in 6, the cut arrives after 15, and assembling takes 7. The two rounds of votes and the vote guard's delay have no stage of their own yet.
- **The ceiling is still the floor.** At 185,000/s, three seconds committed 164,000 to 175,000, and then blocks fell back to the floor of 75,000 and stayed there.
- **About ten honest validators count as late in calm,** and their gateways forward. Whether they set the p99 is not known.
- The median validator verified 42% of the signatures, and used 3.4 cores at 90,000/s and 5.2 at 150,000/s, against 3.7 and 5.7.
- Under `scatter` the leaders' bound rose from 0.2 to 2.4 s within 20 s, and the first two seconds committed nothing.

## Does adoption hold among 100?

**The question.** In the model, adoption takes a crash beside a too-slow machine from 16 s to 1 s. Its slow machine is stopped by signals, and it has ten validators.
Does that hold with real steal and a bare quorum of 67, where a state needs the word of half the honest machines? And which of a commit's steps is long among 100? 32 cores cannot run that load.

**The runs.** One of each at `81270efa`, as above, with the slow machines left in. The worst lost 4.9 cores, and adopted every block.

| Run at 90,000/s | Seconds judged | p99 | A commit | Longest gap |
|---|---|---|---|---|
| 33 killed | 10 to 30 after the kill | 986 ms | 254 ms | 2.1 s, at the kill |
| All back, in the same run | Each of the last 15 | 623 to 632 ms | | |
| `scatter,no-votes` | 10 to 30 | 1,215 ms | 379 ms | 2.7 s, at the onset |
| `paid-flood,boast-holdings,no-votes` | Each of 10 to 29 | 965 to 2,036 ms | 435 ms | 1.6 s |
| `just-in-time` | 10 to 30 | 840 ms | | |

The 33 voted again after 7.0 to 10.3 s, five of them wiped. The first two runs were audited. My script stopped the validators before the other two had been, and spoiled two more runs altogether.

Adoption holds, and the chain no longer goes at the slowest machine's speed. That machine still sets a commit's length: with 33 down it took 39 ms for the batches, 43 to derive, and 42 for its two votes.
Under the lies, slow machines verified 60,000 to 150,000 signatures a second, and honest leaders were evicted.

**The next question.** Slow machines now keep adoption out of their votes' way, early vouches are kept, and a cut passes the slowest holders. The model has no vouches or holders to speak of. Do these shorten the wait among 100?

**The last question.** Those runs collapsed under lies, on slower machines. Do the mends since then help, and does the earlier design, with attendance, do better on the same machines?

| Seconds judged, at 90,000/s | At `3320ac38`, on processors a fifth slower | At `0dde6aff` | At `5506e895`, on the same machines as that |
|---|---|---|---|
| Calm, 60 | Spoiled by my script | 607 ms, and a commit of 66 | |
| 33 killed, 10 to 30 after | 976 ms. The slowest needed had lost 4.4 cores | 767 ms. 3.1 cores | |
| `scatter,no-votes`, from 10 | **13.5 s.** 4.9 cores | 889 ms. 2.6 cores | 863 ms. 1.7 cores |
| `paid-flood,no-capacity,deny-holdings,no-votes`, 10 to 30 | **22 s,** at 55,000/s, not audited. 5.1 cores | **3.7 s,** falling to 1.4. 3.0 cores | |
| `overfill-slightly,boast-holdings`, 10 to 40 | | 622 ms. Its first leaders lost their terms at once | |
| Five gateways, 10 to 30 | | 675 ms | |

The last two columns have 13,700 rounds of burn, where the median machine's 25 µs are 13,000, and every run in them was audited. Earlier runs had 12,500.

**Neither question got a clear answer,** since the slowest needed machine differed in every run, and matters more than the version. Where it can keep up, attendance without adoption does as well under `scatter` as adoption without attendance.
The two together have not been tried. The collapse has not been shown to be mended.

In the collapse nothing committed for 5 s. Blocks then stayed full, the slowest voter took 207 ms to derive each, a commit took a second, and honest leaders were evicted.
Under the paid flood the honest lanes get about 100,000/s, so the backlog of the first seconds drains by only 10,000 a second. What misses T3 is the onset: the longest gap was over 2 s in all three crashes.
