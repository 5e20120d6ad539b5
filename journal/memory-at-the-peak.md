# Where a validator's memory is

**Problem.** At the peak a validator should stay level under 1.5 GB. Among four, with slices and 12 million accounts, one had 1.2 GB after 20 s and 1.65 after 130, still rising. **That is not mended.**

The runs had no burn, eight threads a node and 8 cores in all, beside builds. In the one below the p99 was 9 s, so its queues were deeper than usual.
[An allocator that samples](trials/heap-sampler.txt) noted the stack of one allocation in each megabyte.

| Node 0, MB, at second | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 |
|---|---|---|---|---|---|---|---|---|---|
| Private | 1,120 | 1,418 | 1,482 | 1,521 | 1,613 | 1,739 | 1,751 | 1,737 | 1,863 |
| Allocated | 692 | 932 | 970 | 875 | 1,039 | 1,086 | 893 | 720 | 875 |

**What is allocated is level, and is half.** The rest is the allocator's.

| At second 120 | MB |
|---|---|
| The balances' tiles, in all versions that are held | 434 |
| Live ids: their lists, and the index | 112 and 108 |
| Batches: decoded, as received, and their hashes | About 140 |
| The transport's mailboxes, which are sized for 128 more peers | 87 |
| Write sets | 76 |
| Pending transfers | 24 |

A lone gateway that had once been overloaded kept 250 MB for pending transfers: their ring and tables never shrink.

## Tried

Each node of that run had its own settings for mimalloc.

| | Most private MB | µs a transfer |
|---|---|---|
| As it is, with the sampler | 1,854 | 11.3 |
| Huge pages may be split | 1,779 | 10.9 |
| Free memory goes back after 0.6 s, not 4 | 1,794 | 11.1 |
| Both | 1,747 | 11.9 |

So little of it is free memory that waits to be given back. **We guess at fragmentation:** tiles and their patches come in many sizes, are made on eight threads, and outlive the blocks that are allocated beside them.
The next step is to turn huge pages off for one node, and then to give tiles an arena of their own.
