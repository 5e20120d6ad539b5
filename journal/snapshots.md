# Snapshots

**Problem.** Replaying from genesis takes as long as the chain is old, and peers prune. A node needs a
recent state that it can check: 96 MB at 12 million accounts, from a disk or from peers that may lie.

**Chosen.** Only settled states are saved, each with the finalization of the block that carries its
root, as chunks that prove themselves one at a time. The disk and the peers then need the same check,
and one file format serves both. The runtime's storage has no rename, so a file is made complete by
writing its manifest last.

**Which snapshot to fetch.** "The newest with a valid proof" is wrong: every committed block proves some
state, so a liar can always offer the newest one and then never send it. The newest that f + 1 validators
offer comes first. Chunks are asked for in rotation, and a peer gets another turn only by delivering. In
a test with three of nine peers lying or silent, the fetch ends before any timeout does.

**Measured**, with 4 validators, 12 million accounts and a release build, on one 32-core box that other
work was keeping at a load of over 200. Every figure is noisy and none is a best case.

| Setting | What | Time |
|---|---|---|
| No traffic, 100 ms blocks | Saving, with its pauses (8 saves) | 5.6-7.1 s |
| | Fetching and checking 184 chunks from 3 peers (2 fetches) | 1.1-1.2 s |
| | Wiped, with the peers pruned, until voting (2 runs) | 4.3 s |
| 90,000/s offered, 25 µs burn, far more than the box could give | Fetching | 1.0 s |
| | Wiped, until voting | 21 s |
| | Down for 30 s, until voting | not within 70 s |

**Left open by the last setting.** At block 283 the snapshot fetched was still that of block 64, and the
validator that had been down replayed from genesis instead of fetching one. Starved blocks may have been
too small for another snapshot to be due, or worth fetching; the logs did not say. Reading the code showed
a second possible cause: saving hashed its 184 chunks one after another in the executor's pool, where each
can queue behind a whole block. That hashing now runs in the intake pool. The effect has not been
measured, and the two recovery times still need measuring on cores of their own.
