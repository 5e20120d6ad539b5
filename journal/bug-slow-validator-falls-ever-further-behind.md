# A validator whose syncs took 400 ms fell ever further behind, and one crash then stopped the chain for minutes

Found by an independent tester. It broke R2.

**How it showed.** One of four validators had syncs of 600 ms for 150 s, with no load, and was then 166 blocks behind. Another was killed, and nothing committed for 158 s. Its status truthfully said `behind`.

**Cause.** Since [the fix of the export](bug-export-misses-the-last-block.md), a current node syncs each commit before it publishes it. A node stays current however far behind it falls, so each block
cost about 1.6 syncs of its own, and blocks came faster than that.

**Fix.** A current node that is over four blocks behind takes the blocks that it has saved as a group, records all their commits, syncs the log and the last header once, and only then publishes them.
Up to 32 blocks wait for the disk together, or as few as four if they are large. Four are fetched at once, as before. Nothing is published that is not synced. A healthy node and a recovering one work as before.

In simulation, with blocks of 500 ms, another validator crashed after 400 s (before) or 240 s (after):

| Syncs | Before: blocks behind, and growing | No commit for | After: blocks behind, steady | No commit for |
|---|---|---|---|---|
| 400 ms | 150 | 91 s | 14 | 8 s |
| 600 ms | 365 | 346 s | 22 | 15 s |
| 2 s | 673 | over 1,500 s | 95 | 58 s |
| 4 s | 739 | over 1,500 s | 179 | 110 s |

On real processes with syncs of 600 ms it now stays about 60 blocks behind, and the chain stands still for 61 s, whether the disk has been slow for 150 s or for 300 s. With 400 ms that is 45 blocks and 42 s, where it was 93 and 59 s.
The tester's script allows 55 s, so with 600 ms it still fails. By reading, what is left is the engine's own lag, through which the node learns of finalizations. No fix for that was tried.

**Cost.** A node that is behind holds two groups in memory: eight large blocks where it held five, or about 260,000 transfers. Its `ordered_height` can be a group ahead of what it has published. Speed was not measured.

**What remains,** by reading. A group takes about two syncs. So with blocks of over 32,000 transfers, which go four to a group, the lag still grows where a sync takes over two block intervals.
The same goes for a recovering node, which waits for no commit but saves only four blocks at once.

**Tests.** In simulation: `a_validator_whose_syncs_outlast_a_block_falls_no_further_behind`, and `commits_that_a_slow_node_publishes_together_outlive_a_power_cut` for what the sync protects.
