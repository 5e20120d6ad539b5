# Verifying signatures in rounds, and no more than vouching needs

**Problem.** Signatures were 42% of a validator's CPU among 4 with no burn, and 1.1 of 8 cores among 100 in overload. The profile showed small checks: over a quarter of their time was in the two routines that
only short batches lean on. And the counters of [the trace among 100](runs/where-the-time-goes.md) showed far more signatures verified than [vouching](vouching.md) needs.

Unless it says otherwise, a figure is from 7 cores of a Xeon with IFMA whose other cores were building code. The traffic is the rig's rush hour.

**Without IFMA the rounds did harm, [until checks were sized by the processor](vouching-with-slices.md):** among 4 at the peak, the p99 rose from 560 to 730 ms. [The measurement](runs/where-the-time-goes.md#on-one-box-without-ifma-a-regression) came after the figures below.

## What a check costs

| Signatures together | 1 | 2 | 4 | 8 | 32 | 128 | 256 | 512 | 1,024 | 2,048 | 4,096 | 16,384 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| µs each, with IFMA | 24 | 57 | 36 | 15 | 9.4 | 9.8 | 9.8 | 8.4 | 6.8 | 5.2 | 4.9 | 5.3 |
| With AVX2 | 30 | 59 | 39 | 34 | 27 | 24 | 29 | 26 | 26 | 19 | 21 | 22 |

Each is the best of five, with all keys different. So a check holds up to 2,048, and with IFMA five or fewer are verified singly. Without IFMA there is much less to gain.

## Rounds

A check both opened and verified whatever had come. Claims wait for opening, so checks were frequent: every frame started one. Verifying is needed only by the time of the vouches, and those only by the cut.

- **Lanes.** Opening is as prompt as it was. Verifying waits for a round, which is a third of the time to the next cut away, and at most one pause between frames. So the rounds close up by themselves,
  and the last before the vouches are due is a few milliseconds long. A leader about to cut does not wait, nor does what a cut names.
- **Gateways.** One that took 128 signatures in the last 40 ms gathers for half of the time until the frames' rush, and at most 80 ms. A quiet one answers at once, and so does any near a block.
- A node's speed of checking bounds its budget. A check that only opens would flatter it, so it counts as part of the next that verifies.

| 4 validators, 12 million accounts, 90,000/s, no burn, in turn | Checking, µs a transfer | The whole node | p99, ms |
|---|---|---|---|
| Before | 6.12, 5.66 | 11.9, 10.9 | 577, 580 |
| Rounds, with gateways gathering for up to 40 ms | 5.07, 4.74 | 10.7, 10.0 | 579, 573 |

Every audit was clean. That build also decoded batches in place, which the profile puts at about 0.1 µs of the gain. Lanes and gateways were not timed apart.

**Weighed and dropped.** One timer for both steps is simpler, but then nothing can be gathered in the last 65 ms, which under slices is all of the time. Verifying the headers in the same sum as the transfers would save about 0.3 µs among 100, by estimate.

## Slow validators hid the gap that they left

| Among 100, the part of all signatures that a validator verified | Median | What vouching needs |
|---|---|---|
| Calm | 49% | 38%, and 5% that come too late for vouches |
| Overload | 66% | The same |
| 33 killed | 61% | 57%, and the same 5% |
| 33 lying | Up to 98%, and 44 verified 87% or more | The same |

A validator that is too slow to execute is off duty. But it still vouched for whatever it had had to verify, and a vouch covers the lane's whole prefix. Those after it in the ring counted that, and stayed off duty.
So too few vouched in time, everyone ran out of patience and verified, everyone vouched, and the next block was the same. Now a slow validator sends no vouch.
With 5 slow of 25 in the lanes' test network, 9 verify each transfer from the third block on.

The [second run among 100](runs/where-the-time-goes.md), on other machines, had this and the rounds. Nine in ten validators verified at most about 63% in overload and 70% under lies, and the slowest 13 to 30%.
Most machines adopted most blocks there, so the rest had their duty. Checking took 0.85 cores for 150,000/s, where it had taken 1.1 for 138,000.

**Open.** With 33 killed that run ranged smoothly round the ring from 44% to 94%, where the first had 59 to 69%. And a voter's wait for a cut's batches rose from 6 to 13 ms. The leader then cut newer batches too,
so it is not known whether rounds delay the last vouches. If they do, aim them at four ticks before the cut, and not at the cut. Calm was not run among 100.

**Not built.** Counting only vouches that came in time would also pass over liars that vouch late on purpose. It costs a block of verifying everything after each passing fault. Nor does the duty spread by steps: when patience ends, everyone takes it over at once.

## Verified, and then refused

A lone validator that was offered twice what it could carry spent 17 µs on checking for each transfer that it accepted. A counter showed 1.4 rows refused for want of room *after* their check, for each one accepted.

Room is judged before the check and again after it. Riders have a connection's whole share while no hot sender has anything queued, and half of it otherwise. A hot sender's rows leave the queue at once, so they were absent at the first
judgement. They were present at the second, since they came in the same requests. The second judgement now allows twice the depth. It still bounds what many callers can bring at once.

| One validator of 5 cores with the burn, offered 190,000/s, one run each, not audited | Checking, µs a transfer | Committed a second |
|---|---|---|
| Before any of this page | 17.2 | 87,000 |
| All but this change | 16.8 | 89,000 |
| With it | 7.4 | 103,000 |

**A wrong guess** was that gathering had caused it. It was there before, and gathering made it a little worse.

## All together

This page, [the idle core](idle-cores.md) and [fewer copies](smaller-transfers.md), with whatever else had been merged by then. 4 validators of two threads, 12 million accounts, 90,000/s and no burn, in turn. Every audit was clean.

| | A validator's µs a transfer | Of that, checking | p99, ms |
|---|---|---|---|
| Before | 11.7, 11.3, 10.7 | 6.2, 5.8, 5.6 | 568, 566, 562 |
| After | 10.2, 9.6, 8.5 | 4.8, 4.7, 4.0 | 562, 557, 553 |

That is 0.79 to 0.87 of the cost, where the target is 0.7 and the floor about half. Signatures are still nearly half of it, and among 4 each must be verified twice.
