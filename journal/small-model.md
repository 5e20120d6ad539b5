# One machine that shows what 100 do

**Problem.** Three times, fixes passed on one machine and failed on the full network. Among 16 on one machine, with no burn, `scatter` cost about 10 ms. Among 100 it cost 23 s.
With a third out, every quorum needs the slowest honest machine, and `bench` had no slow machine. It had no outage and no cap on links either.

**Decision.** `tollway-rig model` keeps the ratios and drops the count. Ten validators have one core each in place of eight, an eighth of the accounts, the floor and the link,
and the whole burn. The rate, 11,760/s, fills the honest lanes' equal parts to 89.6%, as 90,000/s does among 67 of 100. A round trip of 50 ms makes a calm commit as long as among 100.
Each scenario is a plain `bench` command, so any of it can be changed. [docs/measuring.md](../docs/measuring.md#the-full-network-in-small) is the manual.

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
