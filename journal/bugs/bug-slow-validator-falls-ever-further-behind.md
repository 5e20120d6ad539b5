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

## A later attempt

The lag is now shorter than above. On real processes with syncs of 600 ms, the validator stayed 5 to 11 blocks behind, and nothing committed for 12 s after another was killed (one run, with no load).
In simulation with syncs of 2 s it stays up to 31 behind, and the chain stops for 41 s. A trace of that stop:

| Seconds | |
|---|---|
| About 8 | Its engine has yet to hear of the last finalization. It votes to nullify each view that it is still in, and each vote is a sync |
| About 14 | It saves and commits the last blocks. Under five behind, each has two syncs of its own |
| About 19 | It is level, and terms fail until the bound allows for a view of four syncs |

**Tried, and not kept:** whenever a commit's sync outlasts an interval, the node waits for all the blocks that it lacks and commits them as one group. With syncs of 600 ms the lag went from 11 blocks to 8 in simulation, and the stop from 12 s to 7
on real processes. With 2 s the lag stayed at 31, and the stop went from 41 s to 39. That cures nothing, and would put the store ahead of the chain on a node that says `voting`. Reading finalizations beside the engine could save
the first 8 s at most, which leaves about a fare's life. The last part is [the backoff](../one-backoff.md#one-factor), which a validator with no lag would need too.

`known_bug_payments_go_on_soon_when_a_validator_with_a_slow_disk_is_needed` shows it.
