# Stalling leaders

**Problem.** A validator that votes but never proposes is not skipped as a dead one is, and its turn lasts the whole
timeout: the interval and 300 ms. With 33 such among 100, the shuffled order usually has four or five in a row
somewhere. At 1,000/s the longest gap was 4.4 s, against a target of 5 s for the p99 at the peak, where each gap also
leaves a backlog.

## Options, in a model

A queue of 90,000/s, executors good for 180,000/s, 80 s, and 200 orders of leaders. These are not a network's figures.

| | Median p99 | Orders with a p99 under 5 s |
|---|---|---|
| As it was | 3.7 s | 86% |
| Double blocks after a gap, while the executors are idle | 3.0 s | 96% |
| **No wait for the block's time in a view that follows a skip** | **1.7 s** | **100%** |
| Both | 1.7 s | 100% |

Larger blocks only clear the backlog, and the gap is most of the wait, so they were not built. Nor was a memory of
who stalled: it saves nothing in the first round of leaders, which is a minute long, and a liar need only propose now and then.

## The choice

The engine has one timeout for every view, and no way to end one early from outside. But it reads the time from its
runtime, so `ordering/haste.rs` puts that clock forward by up to 480 ms as such a view begins. The second staller in a row
then costs 320 ms, not 800. To the engine it looks like a slow network, which it must be safe under anyway.

A leader on a really slow network needs the whole timeout, so haste is rationed: at most eight views after each that ended
on schedule. **That was not enough.** Among four validators, eight views are every honest leader's turn twice over, and
in the simulation at 130 to 260 ms each way one staller made a gap of 5.4 s where it had been 1.9. The ration is now
also less than f, so networks under seven validators have no haste.

## Measured

100 validators on one box, 33 stalling, for 80 s. The box cannot carry the peak, so the rate is 1,000/s and a block holds
at most 1,024: the same share of capacity. Timed alternately, each pair with its own order of leaders. Every audit was clean.

    tollway-rig bench --validators 100 --liars 33 --lie stall --accounts 200000 --rate 1000 --seconds 80 --seed N \
        --init-arg=--block-transfers-max=1024 --init-arg=--seed=stallN --init-arg=--burn-rounds=12000

| N | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| p99 at `49c2f40`, s | 3.8 | 14.4 | 4.0 | 9.1 |
| p99 at `466169b`, s | 2.0 | 4.6 | 2.4 | 2.9 |
| Longest gap, before and after, s | 2.8, 1.8 | 4.4, 2.6 | 2.8, 1.8 | 2.7, 1.8 |

The model was too hopeful of both, by up to four times. It serves transfers strictly in turn and fills every block, and
a real queue turns clients away to try again. The host was also busier in the two slowest runs of the old build.

On 16 separate machines of 2 cores at 22,500/s, a quarter of the peak on a quarter of the cores, the p99 was 619 ms with no liar,
1,271 ms with five that stall, and 1,669 ms with five that show their blocks late (`dadd4b1`, one run each, at most two in a row).

**Left.** A liar that does propose, but so that no quorum forms, still holds a view for 1.5 s, or 1 s if it is hurried. Liars
who could choose their places in the order could stall 33 turns in a row, of which only eight are hurried.
