# What a transfer costs beside its signature

**Problem.** Among 100 validators a transfer cost 13 µs beside its burn. Execution took 3.7 of them, where hashing needs about 0.7,
and the runtime 3.3 to 5.3. Deriving a block kept a vote waiting for 12 ms at 90,000/s, and for 28 at 150,000/s.

A profile of 4 validators with no burn, at 90,000/s, put 11% of the samples in execution. Under a fifth of those were hashing. Most of the rest
were allocating, copying and counting references.

Unless it says otherwise, each figure is from 12 cores of a virtual EPYC with IFMA whose other cores were full. The same program's time varied by up
to half from run to run. `cargo bench -p tollway-ledger` has the ledger's workload: 12 million accounts, 5.4 million live ids and blocks of 45,000.

## The ledger

Milliseconds a block on one thread, with the caches flushed first. Three rounds in turn, each the mean of 24 blocks. Each change touches only its own stage.

| Stage | Change | Before | After |
|---|---|---|---|
| Executing | Tiles | 38.8, 39.5, 50.0 | 28.2, 30.8, 32.5 |
| Dropping an old state | Tiles | 7.0, 7.2, 8.8 | 1.6, 1.7, 1.9 |
| Admitting | One pass for each shard of senders | 18.0, 18.2, 22.5 | 13.0, 15.1, 16.5 |
| Admitting | Live ids that can be prefetched, and senders in a list. These two were not timed apart | 13.0, 15.1, 16.5 | 8.8, 16.0, 11.1 |
| Committing ids | The same live ids: **slower** | 3.3, 3.9, 4.5 | 4.9, 6.3, 5.3 |

In the run that gave 16.0 and 6.3, execution was 43% slower too, with the same code. Prefetching keys was not timed alone. Finding and confirming them had been under 2% of the profile.

### The tree

A block changes about 128,000 nodes of 128 bytes, and needs 172,000 hashes. Those take 11 ms, sixteen at a time, and that is the floor.

| Option | |
|---|---|
| A node for each allocation, as it was | 46 ms with the drop. Each copied branch touches four reference counts that are in no cache, and again when it is freed |
| Changed in place, with undo logs | Not built. Admission would wait for a lock that a thread of low priority holds, and a snapshot that is read for 40 s would keep 80 blocks' logs |
| Copy all 128 MB for each block | Not built. About 13 ms by estimate, but it grows with the accounts and not with the block |
| **Tiles of 64 leaves: a shared base, and a patch for each version** | 30 ms with the drop. States are still plain values, with no locks |

Tiles gain only when a block changes each of them several times. With 1,500 transfers, which is one change for each tile touched, a block took 4.0 ms against 4.2 (one run).
By estimate such a change copies 3 kB where it copied 1.4, so each older state holds more memory. A block of 45,000 among 200 million accounts is like that.

### Live ids

`hashbrown` does not say where an entry will be, so its cache misses came nearly one after another. A table with linear probing has one miss for each id, at a known address. It cannot delete in place, so
two of its 64 shards are rebuilt in each commit. We expected that to cost less than the old sweep, and it costs more. We kept it: the commit runs beside a sync of the disk, and admission runs beside nothing.

## Deriving on busy cores

**Wrong guess: the lookups.** The plan was to look each batch's senders up before the cut. But on eight idle cores all of admission took 3.7 ms. It took 20 when eight other
threads were burning at the executor's priority. So we did not build that, and execution now pauses between two transfers while a block is derived or its ids are committed.

| Eight cores, ms: median (90th percentile) of 30 | Idle | Beside the burn | The burn pauses |
|---|---|---|---|
| Admitting 45,000 | 3.2 (4.2) | 19.9 (27.9) | 3.2 (4.3) |
| Committing their ids | 2.6 (3.2) | 7.8 (11.9) | 2.5 (3.3) |

The idle scheduling class might do the same, but [it starves execution](sharing-the-cores.md) whenever anything else on the machine is busy.

The pause alone, in one program with a switch: 4 validators of three cores, which the load shared.

| Offered | Figure | Without | With |
|---|---|---|---|
| 84,000/s, more than they carry | Deriving, ms | 18.7, 16.1 | 12.3, 11.8 |
| | Committed, thousands a second, over only 13 blocks | 77.8, 74.3 | 73.3, 70.6 |
| | Idle time, % | 5.0, 9.8 | 8.8, 4.2 |
| 66,000/s | Deriving, ms | 10.1, 6.9, 7.8; 8.3, 7.2, 7.0 | 7.4, 8.0, 7.5; 8.0, 7.2, 7.6 |
| | Executing, ms | 412, 414, 411; 382, 365, 343 | 450, 448, 440; 371, 367, 374 |

So it gains only when execution is still running as the next cut comes. The first three pairs at 66,000/s suggested that it slows execution by 8%, and we found no cause. Three more, in the other
order, gave 2%, and the burn alone took 154 ms either way. A cost of a few percent at the limit is not ruled out.

## Waking threads

A gateway's batches were sealed on rayon's threads, which wake one another and spin after each job. Signature checks went to each of their threads in turn. Now a short job wakes one thread, the
last to go idle. With 16 validators at 15,000/s, one run each, those threads were switched in 1,400 times a second on each node, against 2,600. Work at a vote's priority took 1.2 µs a transfer against 1.8,
but the whole run was 18% faster, so part of that is noise.

## What gained nothing

The runtime's profile is flat. With 16 validators, sending took 14% of it, tokio 10%, futexes 9%, the allocator 6%, `epoll_wait` 5%, receiving 4% and encryption 3%. Its cost follows the number of
messages and not their bytes: among 100 it was half a core at both 90,000/s and 150,000/s.

| Tried | The runtime's µs a transfer | |
|---|---|---|
| Eight messages in a write, 16 validators at 15,000/s | 11.9 against 11.8 | A vote would also wait behind more bytes |
| Two or three socket threads for eight, 4 validators at 200,000/s | 1.9, 1.7 and 2.0, 2.0, against 1.8, 2.0 | |
| Two for eight, 16 validators | 11.8 against 12.7 | Within the noise. It saved 70 MB |
| One for eight, 16 validators | 9.3 against 12.7 | Not taken, since a vote would queue behind the mempool |

What is left there is to send fewer messages.

## All together

`d900f62` against the same with these changes reverted, in turn, on 32 cores **without IFMA** that ran nothing else. 4 validators, 12 million accounts and new seeds. Each run lasted 8 to 14 s, and every audit was clean.
The host took cores away during the last round of the new code.

| | Figure | Before | After |
|---|---|---|---|
| Four cores each, 90,000/s with the burn: over 90% busy | p99, ms | 605, 625, 803 | 542, 558, 623 |
| | From a block's time to its commit, ms | 45, 54, 60 | 24, 28, 31 |
| | Deriving, ms | 18.5, 26.7, 24.2 | 8.2, 8.8, 10.8 |
| | CPU a transfer, µs | 43.4, 44.8, 46.0 | 41.3, 42.4, 45.9 |
| No burn, 450,000/s offered | Committed, thousands a second | 247, 362, 280 | 351, 355, 207 |
| | Execution and work at a vote's priority, µs a transfer | 2.6, 2.0, 2.5 | 1.8, 1.9, 1.9 |

The highest rate shows no gain. Checking batches took nearly four fifths of the CPU there, and in four of the six runs the load fell behind.

**200 million accounts are not settled.** With seven cores each, 12 million gave p99s of 545 and 550 ms, and 6.2 s in the disturbed round. Of three runs with 200 million, one executed no transfer, and we did not keep the reason.
In the others the load, on its four cores, fell behind, and the p99s were 1.3 and 6.6 s. In the better one a block committed after 28 ms against 25, execution took 31.0 µs a transfer against 27.6, and a node held 3.6 GB.
The old tree was not run at that size.
