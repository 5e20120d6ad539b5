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

## Traced: pages that each thread keeps

Tiles are probably not the cause. With a quarter of the accounts and of the rate, 350 MB were allocated, and a node still had about 780. So much of what holds nothing does not depend on the load.
A node of eight threads has 65 in all its pools. mimalloc gives each a page of 512 KiB for each of twelve sizes from 12 to 80 KiB, and huge pages make all of such a page resident. By the allocator's own statistics, each of those sizes held 8 to 16 MB at most.

Each row is one node among four of that quarter size, with no burn, on four crowded cores. Each run begins with a row "As it is". A node's CPU varied by about 5% with its share of the clients, so only large differences count.

| | Most private MB | µs a transfer |
|---|---|---|
| As it is, after 120 s | 833 | 26.2 |
| No huge pages | 745 | 28.3 |
| Free memory goes back after 0.2 s, in pieces of 64 KiB | 776 | 27.3 |
| No huge pages, and it goes back at once | 617 | 30.5 |
| As it is, after 60 s | 810 | 28.6 |
| Threads keep no full pages, and collect a hundred times as often | 746 | 28.4 |
| As it is, after 100 s | 797 | 28.5 |
| **Blocks of 10 to 80 KiB come from the C library** | 626 | 29.3 |
| All blocks over 10 KiB do | 777 | 29.7 |
| Those of 10 to 80 KiB are rounded up to three sizes | 681 | 28.9 |

[The trial](trials/medium-blocks.patch) has the last three. At full size, a lone validator had 1,598 MB after 120 s at 90,000/s, and 1,430 with the row in bold (one run each, both still rising slowly).
Among four that would be about 1.5 to 1.7 GB, so it does not reach the target alone. **It was not kept:** it puts the C library's locks on the path of a vote, and no p99 was measured on quiet cores. It is the next thing to try.

**Kept.** Write sets are bounded to 48 MiB by their lengths, but each kept the spare room of the vector that it was encoded in. So they took 76 MB. Dropping that room saves about 25 MB, by count.
