# A node on a thin link cannot fetch a few large blocks, and fills its link trying

Found by an independent tester. It breaks D1, D2 and R2. No wrong answer was seen. The link was far below the 1 Gbit/s that the default rules assume for validators, but no document gives a least speed for a follower.

**Fixed** by [one fetcher](../one-fetcher.md). The rest of this page is of the code before it.

**How it shows.** A follower is down during one burst of 60,000 payments a second for 4 s, which is 27 MB. At 10 Mbit/s it then downloaded over 200 MB, skipped the burst by a snapshot, and after 200 s still had the gap
and was not ready (2 runs of 2). At 20 Mbit/s it was back after 100 s. The same payments in small blocks took 65 s at 10 Mbit/s.

**Cause.** Catching up asks for up to 24 answers of up to 1 MB at once, asks a further peer for each every 800 ms, and gives each peer 4 s. A late answer still crosses the link, and is dropped. One failed request
fails its block and drops the batches that did come, and the retry queues behind the stale answers. [Small blocks on a thin link](bug-very-far-or-thinly-linked-node-stays-behind.md) suffer from the same copies.

**Tried, and not kept.** When the batches of f + 1 validators had lately come late, a fetch waited twice that lateness before it asked another peer. The follower was then level in 50 s, and a paused node at 4 Mbit/s in 10 s.
But f late liars and one honest validator that had been paused could then lengthen every fetch, a voter's too. A second tester found the worst wait 1.6 to 4.3 s longer, in three noisy pairs of three.
Leaving out the voter's fetch, and counting only answers that carry batches, may cure that.

**Test.** `large_blocks_are_fetched_over_a_thin_link` shows the answers that are given up. It does not cover the dropped batches.
