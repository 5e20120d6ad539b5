# Sharing the cores between votes and execution

**Problem.** On 100 validators near their limit, a block took 201 ms from its time to its commit, against 120 ms at
rush hour, and each percent of CPU decided whether 180,000/s held. The executors had a lower priority already.

## Who gets the core

A lower priority decides shares, not who runs now. A vote passes through several threads, and each can wait out an
executor's turn of up to 3 ms. Linux 6.12 lets a thread ask for shorter turns, and lets such a thread go first.

Four validators of four cores, at 70,000/s and three quarters busy. The settings were changed under one running
network, every 3 s and four times round, on a machine that had other work on its other cores.

| Executors | Every other thread | From a block's time to its commit |
|---|---|---|
| Niceness 5, as it was | | 73 ms |
| Niceness 19 | | 68 ms |
| Niceness 5, turns of 20 ms | | 68 ms |
| The idle class | | 59 ms |
| **Niceness 5** | **Turns of 0.5 ms** | **63 ms** |
| Niceness 12 | Turns of 0.5 ms | 58 ms |
| Niceness 15 | The same, and signatures at niceness 5 | 55 ms |

We took the one that costs nothing. The faster rows starve execution whenever anything else on the machine is
busy, and a validator that cannot execute stops voting.

## What a small job costs

With 100 lanes a validator checked signatures 900 times a second, nearly always for one batch alone.

**First guess, mostly wrong: small batches of signatures are dear.** We had short batches wait a little for
company, and stopped cutting in haste once a block is due. With 16 validators at 16,000/s and no burn, a transfer
cost 24.3, 26.5 and 26.0 µs before, and 24.5, 24.7 and 24.8 after. With 24 validators crowded onto 16 cores the
commit came sooner (137 and 136 ms, then 109 and 124) but the p99 did not: 832 and 898 ms, then 833 and 1,062. We
kept it, since real validators do not share cores, and there are four times the lanes to gather from.

**The profile showed something else:** 15% of the samples were the signature threads being switched in. After each
job, rayon's threads yield the core some thirty times before they sleep, and with other threads waiting each yield is a
real switch. Those jobs never run in parallel inside, so they now go to plain threads. With 16 validators at
12,000/s and the burn, a transfer cost 58.7, 54.8 and 53.3 µs before, and 54.7, 50.2 and 50.2 after.

## All together

With the burn also run beside the tree's changes, not after them. Timed alternately on 32 cores without IFMA that
ran nothing else, though their host was busy in some runs. Every audit was clean.

| | | `85bc444` | `c398894` |
|---|---|---|---|
| 4 validators, 90,000/s, 15 s | p99, ms | 726, 619, 598 | 604, 634, 591 |
| | CPU a transfer, µs | 55.6, 58.6, 55.8 | 56.4, 58.7, 56.4 |
| 16 validators, 20,000/s, 10 s | p99, ms | 615, 693, 572 | 576, 626, 564 |
| | CPU a transfer, µs | 63.0, 64.8, 61.0 | 59.4, 61.2, 58.2 |

So it saves about 3 µs where there are many lanes, and nothing where there are four. The p99s overlap.

**Not built.** Naming the freshest batches before a quorum reports them would save about 15 ms on paper, but lets a
lying gateway make every voter fetch. Looking up a batch's senders before the block is due would save about 7 ms.
Clients that prefer near gateways would save about 20 ms, and could overfill those gateways' links.
