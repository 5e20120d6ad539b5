# The work inside a node, on the path of a view

**Problem.** Among 100 a view took 106 ms against a limit of 42, and on one machine the p99 was 126 ms against a target of 100. This is the part that is not messages.

## Where it went

The p99 is set by a block's slowest view, so each is timed apart. These are the median and the 90th percentile in ms, at 90,000 a second, before the changes below.

| | Four on 18 cores, a burn of 5 µs: slices 4 to 7 | The close | Among 100: slices | The close |
|---|---|---|---|---|
| Deriving | 2.5 | **7.4** | 3.7 to 5.1; 9 | **8.6; 17** |
| A vote's signature and sync | 1.2 | 1.5 | 1.8 to 3.2; 5 to 8 | 1.8; 5 |
| From the finalization to the commit | 1.2 | **3.8** | **4.8 to 9.1; 12 to 18** | **8.8; 21** |
| From the cut's time to the commit | 14; 17 | **23.5; 32** | | |
| From the commit to the request's task, mean | 1.1 | | 1.1 | |

- **A close summarized its whole block again** before its vote, and added all of its ids to the live ids before its certificates.
- **Deriving is cache misses.** Its threads ran for 1.2 µs a transfer. Among 100 they ran for 133 ms a second, and waited 640 for cores.
- **A slice's proof took three times as long as a vote,** though each is one small write.
- **Wrong guess:** that making certificates was slow. The mempool searches its own lane first and sends each proof at once, so it was left alone.

## What changed

| Change | How | Why it is safe |
|---|---|---|
| A close summarizes only what it adds | A summary is a list of its slices' parts behind one Bloom filter, so most look-ups still take one step for each block | Later slices already judged by the parts. A test judges later blocks both ways |
| A final slice's ids are indexed after it is published | One thread does it, with the block's sweep of the index. The close adds an eighth, beside its sync | The index only suggests where to look. A block's list is hidden until the commit, and for good if the node skips that block |
| A slice is sealed, compared and stored from the one before | Among 100 a block has up to 2,400 entries. Each slice hashed them all twice, and looked each up in the log's tables | The bytes are the same |
| The log writes and syncs a short record with one call | Two wake-ups fewer | Only when all before it is synced |
| Batches are looked up before their cut | In the last quarter of the time between two cuts, one thread asks the base, the live ids and the ancestors. A cut whose batches are known is derived on one thread | A look-up is used only with the very state and parent that it was made on. The block's time, its slices and the order are applied at the cut |

[The filter had been tried](flat-profile.md), and gained nothing by itself. Here it is what lets the close skip the second summary, since a look-up would otherwise read 23 parts.

Looking ahead stops while over a third of a block's budget waits, since a backlog's batches would be looked up again for each block. It costs up to 16 timers a slice while there is work, and about 80 bytes for each waiting transfer.
Doing it inside each check would have found the batch in the cache. But that misses a node's own lane and the batches that wait across a close, so the first slice would have become the slowest.

## What it gained

One run among 100 without the five and one with them, on the same machines, at 90,000 a second. Each figure is the median in ms over a quarter of the machines. The changes were timed together, but they shorten different steps.

| Step | Before | After | By |
|---|---|---|---|
| Deriving a close | 5.8 | 2.7 | Its summary, for about 2.4. The rest is as for a slice |
| Deriving a slice | 2.6 to 3.8 | 1.8 to 2.6 | Looking ahead, and sealing |
| A slice's commit | 3.1 to 7.5 | 2.7 to 6.6 | The one call, and comparing entries |
| A close's commit | 8.4 | 7.7 | The ids |
| The deriving threads' CPU, ms a second | 115 | 40 | Some of that moved to other threads, which were not counted |

**The clients' waits show no gain.** The second run had a slower leader, and a p50 and p99 of 158 and 256 ms against 148 and 211. Gains of 2 to 4 ms are far below what one run can show.

**Not measured:** the p99 on one machine, the highest rate, and traffic that is mostly taps or draws. No quiet machine was free. On one machine the close took 9.5 ms more than a slice, so that is about what its p99 can gain.

## One sync for a slice's proof: not kept

A gateway syncs a slice's proof in the block log and in `data/open`, side by side. [The trial](trials/one-sync-for-a-slice.patch) waits only for `data/open`, and the log's record goes with the next sync. It was written, and neither built nor timed. It could gain at most the 1 to 4 ms by which a commit exceeds a vote's sync.

**The margin of disks would stay.** A certificate's slice and its parent's proof are on a majority's disks before any vote to finalize, and a quorum's journals have those votes. The gateway has the slice and one copy of the proof. So a power cut of all loses nothing.

**But D21 would not.** It says that one lost file cannot hide a later commit from an export. After a power cut, a follower that had lost `data/open` would show a stored slice with no proof, as a validator does for one that never became final. Its export would leave certified transfers out, and not say so.
Two tests demand both copies. Taking every such slice for a loss would raise false alarms on validators that were restored from backups of 0.4.0.

**No sync at all** would break D22 as it is written. It would also leave a quorum's votes with nothing to show that they were ever added up, so an export after the power cut could not tell.

## What is left

- **A commit takes 6.4 ms while the machine executes a block, and 2.7 otherwise.** A vote's sync goes only from 1.7 to 2.5. Our wrong guess was that the proof waited behind the next slice's batches, but the time does not depend on how near those are. The likely cause, which was not shown, is in the next point: an append takes several trips to the disk, and each waits for a core. That is also why the close's commit gained so little.
- The log's copy of the proof is an append, which syncs the file's length too, and passes through the log's task. A second small file that is overwritten in place would avoid both, but backups would have to learn of it.
- Each slice's record in the log repeats all entries so far. That is a change of format.
- A block is saved just as its first vote is synced, on the same disk. Saving after the vote would add a sync in series on a slow disk, and was not tried.
- Two checks of a certificate, at about 1.5 ms each, and [four syncs](time-to-commit.md#syncs-in-series) are most of a view on one machine.

## Checked

Sixty new seeds passed, as did the simulations of slices, open blocks, power cuts, restarts and forks. Two of these nodes beside two of 0.4.0 carried 3,000 a second with a clean audit and no warning.
