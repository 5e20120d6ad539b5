# While an outage's backlog drains, a light client can wait just over three blocks

Found by seed 7302959, the only one to fail of the 5,000 from 7300000, at 581492a. No fare expired, and no other verdict broke.

**How it shows.** No vote to finalize gets through for 10 s, a flood begins meanwhile, and a leader crashes and returns. Afterwards a light client waits just over the three blocks that are allowed.

**It may be a regression.** With that plan and seeds 7302950 to 7302979, the worst wait of each run was, in blocks:

| | Median | The six longest |
|---|---|---|
| 0.1.0 | 1.9 | 2.0, 2.0, 2.1, 2.2, 2.6, 2.7 |
| 581492a | 2.0 | 2.4, 2.6, 2.9, 2.9, 3.0, 3.0 |

**Cause.** Three seeds with waits of 3.3 to 4.2 blocks were traced later, when 4 of 48 were above 3.0. In each the fare was accepted two or three blocks after the chain went on, and then waited 0.9 to 1.2 s in its gateway's queue.
In one, that lane had just held two equal parts, so it probably had no room until blocks had drained it. In the longest, full shares had also refused the fare several times.

The links take 40 ms, so [the held vote to finalize](../vote-guard.md) explains the median's tenth of a block. The long tail was there before, and that delay may be all that takes it past the bound.

**With no outage.** Of the 5,000 seeds from 7400000, at 14abd7d, only 7403999 failed, by the same verdict: 3.2 blocks, with k = 6, links of 40 ms, a flood and no fault. Its plan and seed give 2.0 on 0.1.0, whose schedule differs.
It was not traced, and may be [the wait as a flood begins](bug-light-clients-wait-with-k-0.md).

**The real cause.** The guess about a deep lane was wrong. We logged each step of every transfer, with its gateway's load. In the slow seeds that we read, the lane was writing, and the fare shared a connection with
a hot sender that had 430 to 1,010 transfers queued. A sender is hot by its offers, which halve with each block. After an outage many blocks commit at once, so the sender was forgotten just as its expired
batches were queued again. They went into the riders' flow, with earlier expiries than any new fare.

**Fix.** A sender is also hot while it has as many transfers under way. With the plan above, the worst wait in blocks was over 3 in 3 seeds of 15 before, and 7.4 in one. After, it is at most 2.0 in 120 seeds.
Those also had [the fix for forwarded fares](bug-light-clients-wait-with-k-0.md), though this plan has no follower. Seed 7403999 was not run again.

**Tests.** `a_rider_does_not_wait_behind_a_hot_senders_batches_that_an_outage_made_expire`, which fails without the fix, and `no_light_client_loses_a_block_as_a_backlog_follows_an_outage`.
