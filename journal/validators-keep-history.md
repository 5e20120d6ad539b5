# Validators keep every block

**Problem.** With a `retention` and no follower, every validator deleted the only copies, and logged nothing. With followers there were [two more faults](bugs/bug-wipes-lose-blocks-with-unequal-retentions.md), whose cures worked against each other.
And `6m`, meant as months, was read as minutes.

| Rule for a validator | No follower | A follower that prunes | The keeping follower lies, or is wiped later | Wipes with unequal retentions |
|---|---|---|---|---|
| As it was: prune what followers hold or do without | Loses blocks | Loses blocks | Loses blocks | Loses blocks, or fills a disk |
| Prune what one follower keeps for ever | Safe | Safe | Loses blocks | Needs each validator to keep on disk how far the followers have come |
| Prune what two keep for ever | Safe | Safe | Safe for one of them at a time | The same |
| **Never prune** | Safe | Safe | Safe | Safe |

The middle two were reasoned about and not built. Each adds rules, and rests on a bound on faulty followers that nothing else in the system has.

**Choice.** A validator ignores its `retention`, and says so. The requests `Archive` and `HeldFrom` went, with the comparison of a follower's chain, the held blocks and their alert, and the mode in which a full validator served only its followers.
`first_height` was a second way to lose blocks: a wiped validator did not fetch what lay below it. Now it does, and the setting only decides what counts as a gap.

**Cost.**

- A validator's disk has no bound: 113 bytes a transfer, or 293 GB a day at 30,000 a second, as it was by default. An operator who pruned needs a larger disk before upgrading. Erasure-coded shares are the way to bound it safely.
- Only a node that prunes writes batches ahead of their block, so no validator does now. [The block log](block-log.md) has what that gained.

**Peers without old blocks still exist,** in a network that pruned under 0.1.0. So `tollway-rig node` and the simulation still let a validator prune, to test snapshots, gaps and forks against such peers.

**A bare `m`** is refused unless hours or seconds stand beside it, as in the `1h 30m` that 0.1.0 wrote for 90 minutes.

**Tests.** `no_setting_and_no_series_of_wipes_loses_a_block`, and those in `process/retention.rs`.
