# The block log

## The problem

A validator may not vote *finalize* until the block is on its disk, so the time that takes is added to
every client's wait. At peak a block is 5 MB in some 650 batches. The same files must then serve peers
and clients for ten minutes or for months, come back from a power cut, and answer "did this transfer
happen?" long after its id has left memory.

## Writing the block at the vote, or ahead of it

At commit 9803626, `cargo run --release --example block_log -- FOLDER 6` spreads a block's 650 batches over 500 ms and then
times `put`. The two ways take turns, 20 blocks each. The machine was a 32-core virtual one with ext4,
shared with compilers (load 25 to 60), so both runs are given. Each cell is the median, then the worst.

| Transfers a block | Whole, first run | Ahead, first run | Whole, second run | Ahead, second run |
|---|---|---|---|---|
| 1,300 (0.3 MB/s) | 5.6, 10 ms | 6.4, 20 ms | 5.6, 34 ms | 7.3, 121 ms |
| 45,500 (10 MB/s) | 18, 50 ms | 4.4, 8.8 ms | 59, 199 ms | 13, 38 ms |
| 200,200 (45 MB/s) | 50, 108 ms | 3.4, 11 ms | 124, 220 ms | 9.0, 17 ms |
| 45,500, while reading and pruning 6 GB | | 7.9, 19 ms | | 22, 44 ms |

Writing ahead makes the wait independent of the block's size, so we do. It starts at 512 KiB waiting and
has no timer. In the first row it therefore never starts, and the two columns are the same work: a
hundred quiet validators on one disk still sync once a block each.

Its price is batches that no block ever names. Moving live batches out of a file would write them twice,
so waste stays until its file is pruned, and is rationed instead. Each lane has an equal part of 128 MiB of
credit, returned when a block claims the batch, plus a sixteenth of what blocks store from that lane. A lane
that is flooded with such batches loses writing ahead, which costs at most the difference in the table. The credit was
once shared, so one lane could switch it off for all. It goes back to the lane that paid, and not to the one
that the block names, or a liar could drain an honest lane by copying its batches.

A node that never prunes keeps that waste for ever, so it has credit only once it votes.
[For a while validators had none](time-to-commit.md).

## Why not Commonware's archive

We read its prunable archive and the journals under it, and did not measure them. The archive files a
value under its height, which a batch does not have until its block is proposed. Writing to an index that
is taken does nothing, so a damaged block cannot be stored again, and neither can one below the pruned
floor. It also keeps an index file and a value file for each section, where one file needs one sync. We
kept the layer below, the runtime's blobs, so the simulator's power cuts reach this code.

## One run of records, in 32 MiB segments

A full segment gets a catalogue at its end, and opening reads only catalogues and scans the segments
that lack one. 6 GB opened in 37 ms and in 159 ms (catalogues probably still in the page cache).

The runtime takes one lock to open or remove any file, so a new segment would have queued behind pruning.
A second task keeps one ready. Large writes bypass the page cache: of 163 MB written at 10 MB/s, 0.17 MB
was left in it. An empty block costs 859 bytes and 0.8 ms of CPU, the measuring loop included.

## Finding a transfer

Its expiry narrows it to 120 blocks. A Bloom filter for each would name only the block, and every hit,
true or false, would cost a 5 MB read. A hash table of 32-bit slots names the batch. Building it takes
26 ns and 5.4 bytes a transfer, after the vote, and it gave 32 false alarms in a million lookups. It is cut
into 4 KiB pages, and a lookup reads one from each block. With pages mostly cached, one search took 4 ms
(15 to 18 in the second run), and 8,192 together 71 ms (205). A table can be rebuilt from its block, so
losing one is no hole in history.

## What the tests missed at first

The tests cut the power before each operation on the disk, flip bits, and cut and delete files. All passed
at the first attempt, so we planted eight bugs, and four went unnoticed. One was a missing sync on leaving
a segment, hidden because simulated disks answer at once and few writes ended a segment. The tests now
delay operations at random and run again with segments of one write. The other three got a test each.

Rereading the code found two real faults. A block named the files of its batches by number alone, so a file
from another copy of the data folder could have supplied the wrong batch under a good checksum. And a file
that could not be opened for a moment counted as damaged.

## Left open

- The index is in memory. It is level under a retention. Keeping everything, a day of 500 ms blocks took
  46 MB and 0.4 s to open, and both grow with the days. Catalogues of old segments could be read on
  demand, if peers asked for old blocks by height rather than by hash.
- Damage in a sealed segment is found when something reads it. Nothing goes looking.
- A spoiled header of the runtime's own, the first 4 KiB of a file, loses that whole segment.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Damaged and foreign files

A failed write, sync or removal stops the node with a message. Damage is mostly repaired. It is found only by reading: a
start checks only the block log's catalogues, and only shares are read just to check them. A file may be the only
copy of its blocks, so only pruning removes one (`store/load.rs`).

| What the node finds | What it does |
|---|---|
| `data/owner` names another key | Exits before it changes anything, so that two swapped volumes lose nothing. A folder with no owner becomes the node's |
| `data/owner` or the log's label is unreadable | Writes it again from its copy, which is the name of an empty file in `data/owner-copy` or `data/blocks-label`. If that is missing too, the log's records and the votes have to show that the folder is the node's |
| `accounts.keys` is damaged | Stops. The operator has a copy |
| A block is damaged, or fails three reads | Counts it as a gap, notes that in `data/blocks-damaged` for the next start, and fetches it. It keeps trying its own copy too. A file that was unreadable at the start is not pruned |
| One of the vote journal's two files is damaged | Each holds a whole copy, and they are written in turn. It takes the other, which lacks one sync at most. With both damaged or one missing, the journal is set aside |
| The vote journal is unreadable | Counts it as lost, but tries it every second (`unreadable_journal.rs`). It takes it back if it reads well, and sets it aside once the validator has passed its fence |
| The file in `data/headers` does not open for 5 s | Moves it to `data/headers-set-aside`, and fills a new one from the log, from peers, and from the old file whenever that reads well. No node removes the old file. A new `choice` is refused while its end cannot be read |
| Block 1's proof is damaged or unreadable | Leaves the file until it has another proof to write |
| A snapshot is damaged or unreadable | Does without it, and tries it again whenever no peer supplies what it needs instead |
| The runtime's header of a file of blocks, of headers or of a snapshot is damaged | Writes it again, since it holds nothing of the ledger |
| A stray name, such as `lost+found` | Ignores it |
| Another network's file of blocks | Leaves it alone, and logs its name. The network's id is part of every record's check |
| Its whole log is overwritten | Knows the log for its own by `data/blocks-label`, leaves the files alone, and fetches its blocks again |
| Two copies of a log in one folder | Reads both, even where file numbers coincide, and compares hashes where files meet. Blocks below a gap are compared with the headers, for which a follower waits up to 3 s before it serves. Two chains stop the node |
| Statements are damaged, or of another chain | Rebuilds them, and serves none until they are checked. After an I/O error it only reopens them, unless errors go on for a minute |
