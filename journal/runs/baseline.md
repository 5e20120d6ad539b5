# The baseline

The baseline is commit `93b2e70`, an early whole system. Its leader gathers a block and sends it out
erasure-coded. It is compared here with `15098f5`, which sends batches ahead in lanes and has the changes
in [one-box.md](one-box.md). The comparison does not separate the two.

The machine was a virtual AMD EPYC (Zen 3, no IFMA) of 32 cores that ran nothing else. Each commit was
driven by its own `tollway-rig bench`, with 12 million accounts and a 25 µs burn. Every audit was clean.

**Four validators**, `--rate 90000 --seconds 60`. These are all the runs, in the order in which they were made.

| | Riders' p50, ms | p99, ms | Longest gap, ms | CPU a transfer, µs | Private MB | Sent to peers, MB/s |
|---|---|---|---|---|---|---|
| Baseline | 556 | 852 | 759 | 71.9 | 1,230 | 23.6 |
| `15098f5` | 351 | 596 | 535 | 56.2 | 1,076 | 7.7 |
| Baseline | 535 | 809 | 596 | 68.1 | 1,207 | 23.5 |
| `15098f5` | 346 | 591 | 527 | 53.8 | 1,083 | 7.7 |
| Baseline | 530 | 805 | 610 | 67.0 | 1,200 | 23.5 |
| `15098f5` | 343 | 589 | 534 | 53.1 | 1,075 | 7.7 |

The median p99 fell from 809 to 591 ms, of which 495 ms is the wait for the next block. Most of the gain
is between a block's time and its commit, which fell from 248 to 68 ms on average. Judging a block took
103 ms when its signatures were checked then, and takes 18 ms when they were checked on arrival.

**A hundred validators**, `--validators 100 --rate 3000 --seconds 20`. One run of the baseline, then three.

| | Committing after, s | Blocks proposed in 20 s | Longest gap, ms | p99, ms | Private MB |
|---|---|---|---|---|---|
| Baseline | 7.4 | 38 | 852 | 2,257 | 424 |
| `15098f5` | 4.6, 4.6, 4.9 | 40, 40, 40 | 565, 585, 566 | 1,081, 1,137, 998 | 349, 350, 349 |

The CPU a transfer is no lower there: 97 µs before, and 96 to 98 after.

**Again at `a53e1bd`**, alternately as above, with four validators: p99s of 818, 806 and 805 ms for the baseline, and 582,
583 and 587. CPU a transfer was 67.5, 68.2 and 65.7 µs, against 53.6, 54.1 and 54.2.
