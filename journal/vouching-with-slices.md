# Signatures on a slow processor, and under slices

**Problem.** Without AVX-512 IFMA a signature costs 18 to 28 µs, where it costs 5 to 9 with it. Two changes had been measured only with it, and each was ruinous without.

Figures are from three places.

- *Shared cores* are 8 of a Xeon whose other cores were building code, with a million accounts and no burn. [A patch](trials/without-ifma.patch) forces the library for AVX2. The same run's time varies by a third there, so trust the counts.
- *The quiet box* is 32 EPYC cores without IFMA, with four validators and a million accounts, for 8 s.
- *The full network* had AMD machines without IFMA that day.

On the shared cores, every audit of a run in these tables was clean.

## A check's size

[Rounds](signature-rounds.md) made a check 2,048 signatures long. That is 40 ms of one thread without IFMA, so batches and vouches missed their cut.

| Option | |
|---|---|
| Take the rounds out, or use 512 everywhere | With IFMA a signature then costs 8.4 µs, not 5.2 |
| Size a check by its measured time | That time is the wall clock's. A busy machine would make smaller checks, which cost more, and so get busier |
| **By the processor: 2,048 with IFMA, and otherwise 512** | Chosen. Either takes about 10 ms. A simulation always uses the first, so that a seed goes the same way everywhere |

| Whole blocks, in turn | p99, ms | A validator's µs a transfer |
|---|---|---|
| Shared cores, 60,000/s: 2,048 | 734, 598 | 20.3, 16.0 |
| 512, in the same program | 555, 552 | 16.5, 16.7 |
| The quiet box, 90,000/s with the burn: 0.3.0 | 577, 553, 552 | 45.8, 45.0, 44.4 |
| 512 | 554, 555, 557 | 43.2, 43.6, 44.4 |
| 250,000/s with no burn: 0.3.0 | 702, 642, 622 | 21.2, 19.9, 18.0 |
| 512 | 642, **2,969**, 655 | 18.6, **29.6**, 18.0 |

## With slices everyone verified everything

A cut was always near, so no batch had time for its vouches. On the quiet box a transfer took 58 µs at the peak, against 44 in whole blocks. At 250,000/s it took 27 to 33, against 18.
On the full network each validator verified 97% of all signatures. That took 2.5 of its 8 cores, and still ended 20 to 40 ms after the cut. The burn took 2.3.

| Option | |
|---|---|
| A leader's cut counts as its vouch | It costs no time, but helps only where f is 1, and one machine still verifies everything. Not built |
| Each voter verifies a fixed part, and its vote vouches | Sound only if that part is two thirds. Not built |
| No slices while cores are short | They would be short at the peak, which is when slices are wanted |
| **A slice waits for its batches' vouches** | Chosen |

**Among six or fewer** one vouch is enough, and its sender makes a frame for it when a cut is near. That adds one hop, so it is always done. A batch that has no vouch is cut when patience ends.

| Shared cores, four validators, one program with a switch | Times that the lanes verified a transfer | µs a transfer | p99, ms |
|---|---|---|---|
| 40,000/s without IFMA: everyone | 2.94, 2.87 | 33.5, 35.1 | 127, 537 |
| Waiting for the vouch | 1.01, 1.10 | 25.9, 24.8 | 162, 115 |
| 90,000/s with IFMA: everyone | 2.88, 2.90 | 13.3, 13.5 | 118, 108 |
| Waiting for the vouch | 1.12, 1.05, 1.01 | 13.8, 15.0, 10.7 | 583, 171, 119 |

So with IFMA no gain showed through the noise. It was first done among up to 11. Among seven, beside a validator with late frames, a test then found too few cuts that went ahead of readiness.

| The quiet box, in turn, with the rule against the cliff too: p99 in ms / µs a transfer | With slices | 0.3.0 |
|---|---|---|
| 90,000/s with the burn | 134 / 46.6, 136 / 46.1, 136 / 45.5 | 559 / 45.2, 554 / 44.7, 550 / 43.7 |
| 250,000/s with no burn | 216 / 19.9, 204 / 18.7, 245 / 20.9 | 612 / 18.1, 648 / 18.4, 607 / 17.8 |
| 350,000/s. In a run with *, the load tool fell behind | 1,577* / 21.2, 846 / 19.2, 512 / 19.3 | 1,032* / 18.7, 9,839* / 26.2, 872 / 20.2 |

Before, the p99 there was 141 to 158 ms at the peak, and 870 to 3,581 at 250,000/s. A transfer still costs about a tenth more than in 0.3.0 at that rate.

The target at the peak is 130 ms. The last frame before a cut leaves its voucher 4 ms, and its check takes about 5.5, so by our reading it misses. So it now goes a tick earlier, and the voucher's rounds end by then.

| The quiet box at the peak, 12 million accounts, 15 s, in turn | p99, ms | Riders' p50 | µs a transfer |
|---|---|---|---|
| 4a25cb70 | 139, 129, 131 | 88, 85, 86 | 48.3, 47.4, 47.1 |
| One program, with the change switched off | 130, 130, 134 | 84, 86, 86 | 46.4, 47.1, 46.7 |
| Switched on | **127, 125, 125** | 81, 82, 81 | 47.1, 46.9, 46.9 |

Every audit was clean. No run had a gap over 508 ms, so the earlier one of 746 is still not traced. Second 0 was like any other, but for 161 ms in the box's first run.
The trial applied it at any load, and `payments_pause_as_a_liar_that_never_finalizes_first_meets_a_very_slow_disk` had failed with that, which was not traced. A quiet voucher needs no more time, so it now applies only after a block with a full check for each lane and slice.
That is 16,384 transfers among four without IFMA, and four times as many with it. The peak has 45,000. **That condition was added after the runs above,** no simulation reaches it, and higher rates were not timed.

**Among more** the last of f vouches comes about a slice later. So a slice waits only if verifying the last block would have taken a tenth of the threads, or if blocks are nearly full. On 8 cores the first is 20,000 transfers without IFMA,
and 82,000 with it. Vouches then go in every frame, and not once in 72 ms. A quarter more are on duty than are needed: if one machine in ten is late, five of 37 are in a third of the lanes, and nine of 41 in one of fifty.

**Without IFMA that has not run among 100,** nor on unstarved cores among more than four. With IFMA it was forced for 7 s of a calm run on the full network, beside one other switch. The median machine's checks fell from 0.85 to 0.74 cores,
its messages rose from about 1.0 to 1.19, and each second's p99 stayed near 400 ms. So there it gains nothing, and the rule rightly leaves it off. With 33 killed or lying the median machine verified 85% and 76%: slow machines vouch for nothing, so the rest have their duty.

Each node decides by its own processor. A slow voter under a quick leader so verifies what the cut names only once it has the cut. No mixed committee was run.

## A cliff

In the bold run above the host took some cores for a moment, and the network never recovered. We read it so: all vouches were late, everyone's patience ended, and everyone verified everything, which kept the vouches late.

A node whose own checks have a backlog now takes over only a lane whose vouches have stopped altogether, and as leader it verifies nothing early. A liar can slow a lane by vouching for a batch now and then, but only while every other node has a backlog too.

**That cause is not proved.** On shared cores with two threads each, a burst did not bring the cliff about: the lanes verified each transfer 1.10 and 1.22 times without the rule, and 1.22 and 1.12 with it.

## What stands in the way

Without IFMA, 47% of a signature is two square roots, which the library takes one at a time, and 44% is the sum of points. We found no library that does either for four signatures at once with AVX2, and wrote no arithmetic of our own.

| Target | Its cost without IFMA, by estimate from those parts |
|---|---|
| 0.7 of 0.3.0's 19.5 µs among four | Half a signature is 10 to 11 µs, and all else was 7 |
| 500,000/s on 32 cores | Two signatures a transfer take 21 cores, and the rest 14 |
| 200,000/s among 100 | The burn takes 5.2 cores, and 38% of the signatures 2.1. At the peak, messages took 0.8, and the test network's tunnels 0.8 more |

[The bounded load](quick-client.md#a-bounded-load) works. With 200,000 under way, whole blocks and IFMA, four validators carried 179,000 and 209,000 a second on the shared cores, at 9.6 and 8.3 µs each. In the first, five honest leaders lost their terms, which was not traced.
TigerBeetle was not run beside it, and nor were splits. The burn still counts a split by its bytes, and not by its legs.
