# Fresh states

**Problem.** A validator that was down for 30 s at half of capacity needed a minute to vote again, and [minutes under full blocks](bugs/bug-slow-return-under-full-blocks.md). It started from its own last snapshot, which can be
minutes old, and replayed everything since. A peer's snapshot was fetched only if that saved bytes, and could be just as old.

**Chosen.** Two things.

- Each node offers its settled state from memory every 8 blocks, with the default settings. States share their unchanged parts, so this costs what 8 blocks change. An older one stays while peers fetch it, two at most. One of those is the last newest, or a peer that polled two old ones would crowd out every other.
- A node also looks for a snapshot if the burn of the missing blocks would take longer than a second and 6 million accounts a second. That speed is [what was once measured](snapshots.md). Blocks are replayed meanwhile.

A slow link might never finish a state that is dropped after seconds. So once its honest holders have dropped one, a fetch goes by the saved ones alone.

**Not tried.** Saving to disk more often: a save takes 6 s, on the disk that votes use. Holding a state only when asked: it saves the memory, but each return would wait for the next agreed height.

## Measured

Four validators on a core each, on a machine that other work kept at a load of 50 to 200. One is killed and started again. Each figure is one run. 0.1.0 is a release build, and the others are test builds, which are slower.

| Until it votes | 0.1.0 | With [one fetcher](one-fetcher.md) alone | With fresh states too |
|---|---|---|---|
| 12 million accounts, the default burn, 8,900 a second, down for 30 s | 57 s | Not in 120 s | 4.7 and 4.7 s |
| 1.5 million accounts, a burn of 400 us, 4,000 a second offered, down for 20 s | Not in 120 s | Not run | 6.5 and 6.9 s |

In the first setting, a wiped validator voted after 6.5 s, with two minutes of history (one run).

The two changes were not measured apart.

The memory was not measured, nor was a network of 100.

## The damaged snapshot

In one run all 33 returning validators logged a damaged snapshot. From reading, nothing was damaged. All nodes save at the same heights, and a save takes seconds, so nodes that are killed together are all in the middle of the same one.
An unfinished file is removed in silence if there is an older snapshot. If there is none it is kept, in case it is the only copy of the balances and only its manifest is damaged, and that case had the warning for damage. It now has its own line.
