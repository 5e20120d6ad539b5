# From 16 validators to 100

**Problem.** On 16 machines the p99 at rush hour was 663 ms. Whatever grows with the number of
validators had not yet shown itself. We went first to 100 small machines (2 cores, 5 sites, 2 million
accounts, no burn), where such costs stand out, and only then to full size.

## The leader drowned in reports

On the small machines the p99 at 30,000/s was 823 ms, and 801 ms in a second run. The stages showed
where: *proposing* took 43-51 ms, against 9 on 16 machines, though a validator was 60% idle on average.

Each validator told the leader of new batches every 3 ms for the last 150 ms. That is 30,000 messages a
second at one node, exactly while it has to build its block. It then counted each batch's holders in 99
sets. But only the last report to arrive before the block matters. So reports now follow the same
schedule as batches, rarely at first and every tick at the end, and holders are counted as they come.

The same change stopped serving the engine's metrics, which were 560 KB a scrape at this size. We did not
measure the two apart.

| 100 validators of 2 cores | Before | After |
|---|---|---|
| 30,000/s: proposing | 43, 51 ms | 16 ms |
| 30,000/s: p99 | 823, 801 ms | 702 ms |
| 60,000/s: proposing | 118 ms | 34 ms |
| 60,000/s: p99 | 1,262 ms | 747 ms |

At full size the first run then gave 681 ms at 90,000/s.

## 180,000/s

The p99 was 1,073 ms, with 6.7 of 8 cores busy. 16 machines had given 698 ms.

**First guess, wrong: the executors delay the votes.** We put the executors in the kernel's idle class,
which yields at once. A block was committed 35 ms sooner, and the p99 did not move: 1,075 ms. We kept the
ordinary lower priority, since the idle class can starve execution outright.

**The cause was the throttle.** In that run we read every validator's budget. Machines differ by a fifth,
and a third of them could execute 96,000 a block or fewer. Filled to 90%, that is below the 90,000 that
arrive, so some transfers waited a second block. Worse, a node whose last block ended a little late halved
its budget for a moment, and its gateway, whose queue was sized by that budget, refused clients. About 1%
of transfers were refused, which is exactly the p99. Three changes:

- From k = 3, budgets fill 98% of the interval. That slack is what k is for. The queue model's tests of
  cadence and swing pass as they were.
- Queues are sized by what a node can execute, and not by its budget of the moment.
- A gateway refuses for lag only above k, where it used to at k.

**It was missed again.** We could try the changes only on another 100 machines, and kept the burn's rounds as they
were, so that it took 28 µs there and not 25. They committed about 165,000/s, and at 160,000/s the p99 was 3.1 s.
That run told us nothing about the changes. The lesson was to calibrate on the machines at hand: from one set to the
next, 25 µs has been anything from 12,200 to 14,500 rounds.

**Then it was met.** That second run showed where a validator near its limit loses its time, and
[sharing-the-cores.md](../sharing-the-cores.md) is what we did about it. On a third 100 machines, with the burn set to
25 µs on the median one, 180,000/s held for 60 s with a p99 of 869 ms.

| 100 validators, one run each | `de37e0d` | `b5a76da` | `a53e1bd` |
|---|---|---|---|
| The median burn | 25 µs | 28 µs | 25 µs |
| p99 at 90,000/s | 681 ms | 765 ms | 696 ms |
| The busiest validator's cores then | 3.8 | | 3.5 |
| Checks of signatures, a second on each | 790 | 910 | 135 |
| p99 at 180,000/s | 1,073 ms | not held | 869 ms |
| The busiest validator's cores then | 6.7 | | 6.6 |

No two columns share machines, so we cannot say how much of the gain is the throttle's, how much the cores', and how
much luck. The wall is where it was: a transfer costs 37 µs, 26 of them the burn, and the quorum runs at the pace of
its slowest third. On a set of 16 slower machines, with the burn again at 25 µs, 180,000/s was all that they could do.

## Decoding votes in parallel gained nothing

The engine decodes a quorum's 67 signatures in series, twice a block, which we put at 10 ms on paper. We gave
it four threads, and ran both builds alternately on 100 validators at 90,000/s, for 11 s each.

| | One thread | Four |
|---|---|---|
| From a block's time to its commit | 117, 119, 118 ms | 123, 122, 126 ms |
| p99, at one of the five load machines | 703, 698, 692 ms | 701, 701, 714 ms |

It was no faster, and perhaps slower. Waking threads on cores that the executors keep busy may cost what the
work saves, but we did not find out. `b5a76da` takes it out again.

## Liars who lead

A leader that proposes and withholds its block cost the whole view, 1.5 s, and three in a row put the p99
over 5 s. Voters now give up after 500 ms without the data: an honest leader names only what a quorum
already holds. With 33 mixed liars the p99 was 3.4 s before and 1.2 s after, though on another network with
another order of leaders. One that votes but never proposes still costs 0.8 s each turn. The engine has one leader
timeout, which must cover the wait for the block's time even when that time has passed.
