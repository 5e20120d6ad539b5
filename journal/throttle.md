# The throttle

**Problem.** When more is offered than the executors can take, the carried root stops the chain until
they catch up. That is safe, but blocks then come seconds apart. Proposers should shrink blocks first.

**Method.** Five laws ran in a deterministic model of four executors, with k = 3 and budgets that reach
the proposer 300 ms late. These are a model's figures, not a network's:

    cargo run -p tollway-ledger --example control_laws /tmp/throttle.svg

Each cell is the worst of 20 seeds: the share of capacity used / the longest gap between blocks / the
standard deviation of block sizes over their mean.

| | None | Add and halve | Last speed | Mean speed | **Median speed** |
|---|---|---|---|---|---|
| Burst | 99% / 1.86 s / 0% | 73% / 0.62 s / 53% | 88% / 0.50 s / 2% | 89% / 0.50 s / 1% | 88% / 0.50 s / 1% |
| Heavy burn, from idle | 99% / 14.15 s / 0% | 78% / 1.76 s / 64% | 91% / 1.25 s / 2% | 88% / 1.08 s / 1% | 89% / 1.08 s / 1% |
| One slow node | 99% / 1.86 s / 0% | 72% / 0.62 s / 54% | 87% / 0.50 s / 2% | 88% / 0.50 s / 1% | 87% / 0.50 s / 2% |
| Speed varies by ±50% | 94% / 2.64 s / 0% | 59% / 0.75 s / 64% | 83% / 0.89 s / 25% | 76% / 0.50 s / 30% | 79% / 0.50 s / 24% |
| Two thirds of cores lost | 92% / 5.56 s / 0% | 72% / 1.24 s / 52% | 89% / 1.43 s / 2% | 87% / 1.34 s / 1% | 87% / 1.36 s / 1% |
| Pauses of 0.8 s | 96% / 2.65 s / 0% | 55% / 0.74 s / 63% | 86% / 0.50 s / 15% | 75% / 0.50 s / 39% | 83% / 0.50 s / 21% |

![Block sizes under each law](runs/throttle.svg)

- **Add and halve** knows no speed, and saws by design.
- **Last speed** did better than expected, and uses the most. But it ignores backlog, so noise makes
  blocks late, and it believes tiny blocks: after a quiet spell, the first two blocks of a peak held 57%
  of what was waiting. The others held all of it.
- **Mean speed** was the first version. One pause drags its mean down for several blocks, and it repays
  all backlog at once. It also had a trap, found by reading and not by the model: it ignored every
  quick block, so with no burn one stall could hold it at its floor for good.

**Decision.** The median of the last five telling blocks, filled to 90%, less half of any backlog
beyond one block. A small or quick block counts only if it shows the node to be faster than thought.
The proposer takes the largest budget that a quorum can meet.

The fill was later raised to 98% for k of 3 or more, where a slow block has time to spare. The table and
the picture are from before. In the same model the last column now uses 96%, 96%, 95%, 83%, 94% and 90% of
capacity. Two longest gaps grew: to 1.30 s under a heavy burn, and to 1.52 s when cores are lost.

**Left as it is.** A node that has timed nothing supposes that it has all its threads, up to eight, so
that a peak straight after a start is not held back. If it has not, or when cores are suddenly lost, the
first blocks are too large and the cadence slips briefly, under every law tried.

**A wrong turn.** At k = 0 the model showed a gap of 0.56 s before the burst began, and the test was
narrowed to the time after it. The cause was that first guess: the model told executors of six cores
that they had eight. It now tells them their threads, as a node does, and the test covers every gap
again. Another test keeps the wrong guess, and shows that only the first blocks pay for it.

## Signatures count too

**Problem.** With no burn the budget counted only execution, a tenth of the work, and allowed blocks of 400,000. Under overload
the queues then held seconds of signature checks, views timed out, and the rate fell instead of levelling.

**Choice.** A node also times its checks of other lanes' batches, and its budget is at most 80% of what its threads can check in an
interval. Under the 25 µs burn, execution is still the tighter bound. The first version could not recover from a low estimate
([bugs.md](bugs/bugs.md)).

**Measured,** alternately and with every audit clean. First with validators that have cores of their own, on a Xeon whose speed varied:

    tollway-rig bench --burn-us 0 --pin 3 --threads 3 --accounts 3000000 --plan 3:100000,8:400000

| | `542b5d5` | `dadd4b1` |
|---|---|---|
| p99, s | 37, 40, 35 | 17, 23, 20 |
| Committed while the load lasted, thousands a second | 108, 109, 93 | 129, 107, 127 |
| Private memory, GB | 1.7, 1.9, 1.7 | 1.0, 0.9, 0.9 |

The old build had whole seconds without a certificate as it drained. Then with four validators sharing 32 cores without IFMA:

| | `d5116db` | `ac22586` |
|---|---|---|
| 500,000/s offered: committed, thousands a second | 236, 270, 233 | 255, 222, 229 |
| 230,000/s: p99, ms | 725, 634, 637 | 650, 645, 646 |
| 90,000/s with the burn: p99, ms | 617, 585, 584 | 577, 581, 584 |

There it gains nothing, and it raises no limit anywhere. An earlier trial there, of `df75232`, gave 170, 193 and 272 against 218, 210
and 216. The host took away 740 and 330 core-seconds in its first two runs, and at most 65 in any other, so it settled nothing.
