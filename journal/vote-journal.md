# The vote journal in two files

**Problem.** The engine keeps a file for each view. Making one takes three syncs and removing one takes another, and the leader and then every voter wait for theirs. So six of the thirteen syncs
between a block's time and its commit made files. A disk that was slow only at that [stopped the chain](bugs/bug-partly-slow-syncs-stop-the-chain.md), and a long outage needed a layer that closed and reopened files.

On a shared virtual disk with ext4, beside compilers, 100 times each:

| | Median, ms | 90th percentile |
|---|---|---|
| Overwrite 4 kB and sync | 0.38 | 4.0 |
| Overwrite 12 kB and sync | 0.27 | 4.0 |
| Append 4 kB and sync | 0.63 | 4.0 |
| Make a file, write and sync | 1.68 | 9.7 |
| Remove a file | 0.82 | 8.0 |

| Option | Outcome |
|---|---|
| Make each view's file ahead of time | Tried roughly before. It takes six syncs off the path, but leaks the files of skipped views, races the engine's own open, and still needs a new file for each view |
| A slot for each view in one file | Not built. A slot's label and its page must change together, so a reused slot first has to be zeroed and synced |
| A ring of changes | Not built. It needs checkpoints, a way to grow while nothing finalizes, and a rule for damage in the middle |
| **Keep the views in memory, and write all of them at each sync, to two files in turn** | **Chosen.** About ten views of under 1 kB are live, and 12 kB sync as quickly as 4. Recovery takes the intact copy with the higher number |

We first took it for granted that a journal has to be a log. Counting its bytes showed that it need not be.

**What it costs.** In an outage every sync writes every view since the last finalization, which is some hundreds after a day. Damage to the newest copy cannot be told from a torn write, and loses one sync.
The engine's own pages were no different, and [the vote guard](vote-guard.md) covers it. Damage to both copies, or a missing file, is noticed, and the journal is set aside.

**Old journals.** A file for a view is laid over the newest copy, saved with it, and then removed. That can be repeated from any point. The first reading at a start now changes nothing on the disk,
since the engine's reader repairs a copy in memory.

**The block log** already made its files on another task, a segment ahead, and waits for one only when a segment has grown to four times its size. Its files are not prewritten: that would double
what a node writes, to save about 0.3 ms a sync here.

**Tests.** `node/vote_store/tests.rs` cuts the power before each change to the disk and again during the recovery, with five ways of tearing a write, from an empty folder and from an old journal.
It also flips bits in each copy and in both, removes each file, and fails a write.
