# Seven years of history

## The problem

At 30,000 transfers a second a validator seals 900,000 segments a year, and each leaves two files with long names.
A script that made such names in one ext4 folder was refused at 1,854,039 segments, and all validators have the same names.
A start listed them all and kept an entry for each: 11 to 13 s and 500 MB for a year of empty files.
A node that keeps every block read every file's catalogue at a start, which is 0.4 s for each day of blocks even on a quiet chain.
And a validator with old data fetched every header since then, a thousand at a time, before it could use a snapshot.

## Shares

| Option | Outcome |
|---|---|
| A compact entry for each segment | A name needs its hash, so seven years still take 250 MB |
| Each file is made in its subfolder, after a migration | A migration with its own crash states, and files that an operator copies in flat would not count |
| No index: list the subfolders after the start | Bounded memory, but `spare` stays low for minutes after each restart. It is the fallback |
| An empty file for each page, as its summary | Each code needs one for every page, and nothing shows that a copy of the folder was cut short |
| **Files are made at the top and moved later. One index, checked by each subfolder's change time** | Chosen |

Since a file counts in either place, migrating is the ordinary move, and a power cut leaves nothing half done.
No program can set a change time, so an index that came with a partial copy claims nothing. A page's last hash commits to all its blocks,
so one header places about a thousand segments. A move never replaces other bytes: an operator who copies an old flat folder over a filed one
may bring either the sound file or the damaged one.

`share_years` made seven years: 6,471,773 segments in 6,741 subfolders, on ext4 as it comes. The first 2,880 are real shares of empty blocks.
The rest are hard links to those, under real names, because real files would take 13 million inodes and about 75 GB.
All figures are from three cores of a machine with a load of about 100, in a warm cache.

| | Empty | Seven years |
|---|---|---|
| A real validator of four restarts: until it votes, two runs | 0.40, 0.59 s | 0.70, 0.48 s |
| Its private memory, 14 s later | 110, 108 MB | 130, 138 MB |
| Its CPU when idle | 30 ms a second | 86 ms a second |
| The shelf alone: until every segment is counted, with its index of 863 kB | | 0.2 s, in 11 MB |
| The same with no index, on idle cores only | | 187 s, of which 53 s of CPU, in 13 MB |
| Finding a share in a closed page: median; worst of 200 | | 10; 31 ms |

That validator's chain was new, so it compared no page with a header. A real one reads 6,741 headers while it votes, and with no index 6.5 million.
The idle CPU is three listings of the top and a `stat` of each subfolder, every 2 s.

## The block log

Pages of the index were already closed in memory, but a start built them from the catalogues. Now 16 closed pages make a volume,
whose list of files goes to `data/blocks-index`. A summary counts only if the folder has exactly the same names at its files' numbers.
So a file that is lost, restored or of another copy voids just the volumes that it touches, and a repair in a later file is read on top.

- **Commands that only look use no summary.** They run after disasters, and must see every file.
- **A restore deletes the summaries,** since a mended file keeps its name.
- **A block may borrow batches from a file that only a closed volume knows.** So a load opens such a lender's volume, and pruning asks the closed volumes before it deletes.
- The test takes files away and puts them back, rots or rolls back the index, cuts the power, prunes, and compares each start with one that reads everything.

No log of years was timed. In the test, a start opens under 20 files at 240 blocks and at 600, when there are over 150.
What still grows, by the code: two listings of `data/blocks`, at 3.4 million names a year at that rate, and about 6 MB a year for the times of closed pages.
Subfolders would end the first, but backups and the runtime's own files would have to follow.

## A long absence

| Option | Outcome |
|---|---|
| Fetch the headers from all peers at once | A month is 1.2 GB, or 10 s of a whole link, and a year two minutes |
| Skip links in headers | A new protocol version, and no help below it |
| f + 1 peers say that they have this node's last block | One honest survivor of the first chain and f liars could vouch for a snapshot of the second |
| **A quorum of the snapshot's signers say that both blocks are of one chain** | Chosen |

A false word needs a quorum of liars, who could as well sign a block whose hashes lead to the node's own. So it is no weaker than the headers, which are
still fetched beside it and alone can halt the node. A real validator that was 14,237 blocks behind had the word within a millisecond of its snapshot, and voted 1.2 s after its start.
In simulation it takes one round trip where the headers took eight. No real absence of a month was run.
With one of four down, or with peers of 0.3.0 or still without their own headers, there is no quorum, and the node follows the hashes as before.

## What a real network showed that the tests had not

Four validators of 0.3.0 made 70,000 blocks of 10 ms, and were then upgraded one at a time.

- The keeper's pass over the log held every page of shares that the log covers, so none was summarized. It now takes no hold.
- A start left the 16 pages that it had last touched open. On a quiet chain those lie in every volume, so none closed. The tests kept only two.

## An idle validator's memory

It had been seen to rise by 200 bytes a block. Part of that is caches that fill: the 32 open shares keep 1,024 finalizations each, and the log's index about 24,000 heights.
Four validators with 10 ms blocks went from 106 to about 150 MB in 35,000 blocks. After a restart, one had 166 MB 36,000 blocks on, and 175 MB at 97,000.
By the allocator's own counts, its live bytes were 115, 110, 112 and 116 MB over the last 58,000 of those. So no steady leak was found, but none is ruled out.
One lead: while a peer was down and then refilled its log, that validator gained about one 96-byte allocation a block, the size of a finalization. Another did not.
