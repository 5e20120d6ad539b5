# Keeping history as shares

## The problem

[Validators kept every block](validators-keep-history.md), which is about 300 GB a day at 30,000 transfers a second. A
wiped one also fetched all of that before it voted, so its return took as long as its history.

## Options

| Option | Outcome |
|---|---|
| Prune, and leave history to followers | Tried in 0.1.0. Nothing bounds how many followers lie or lose disks, and each rule to make up for that had a hole |
| One share each, and drop blocks at n - f answers | The model loses a segment with f liars and one wipe |
| One share each, and drop blocks at n - f + w | Safe, but f silent validators fill every disk |
| One share of a code of half the rate | Safe, at twice the disk for ever |
| **Two shares at n - f, and one at n - f + w** | Safe, and frees the disk. Chosen |

The model now calls the node's rule. Six weakenings each lose a segment, and so does one loss more than w.

## Decisions within it

- **Voting does not wait for history.** The withheld vote was only a signal to the operator, and needed its own escape
  for when the chain stood still. `spare` is the signal now. Gaps lost their survey, their verdict on each round and their
  pace of 40 MB/s: the poll says where to cut them, and the fetcher's window paces them. The gain in the time to vote
  was not measured under load.
- **A start reads only names.** The simulated disk has no rename, so an empty file marks shares as unfinished. A mended
  share gets a new generation. Overwriting it would have lost its sound rows, and the other share, at a crash.
- **Agreement is noted on disk.** All disks fill together, and a node answers no poll before its log has started. So a
  validator on a full disk has to prune with no peer.
- **The log reaches a lifetime into what is sealed.** Otherwise a search could need both the log and shares, and the
  log's answer does not say which part it could not search.
- **Shares of another chain are ignored, not removed.** The operators may yet choose that chain.
- **`first_height` begins a segment only if f or fewer validators hold the block below it.** As a plain setting it would
  have let two operators cut segments differently.
- **Finalizations are kept whole beside each share.** They differ between nodes, so they cannot be coded. A rebuild asks
  peers until every proof is short, since the result is never changed again.
- **Short reads skip the fetcher.** Its first window assumes 500 KB/s, at which 67 pieces would take over a quarter of a
  second. That figure is computed, not measured.

## Measurements

One full segment of plain transfers. The time is for coding, hashing and the index, on one core with AVX-512.

| n | Transfers a batch | Bytes a transfer in a share's file | In `data/headers` | µs a transfer |
|---|---|---|---|---|
| 16 | 36 | 20.22 | 0.02 | 0.29 |
| 100 | 36 | 3.58 | 0.01 | 0.32 |
| 100 | 12 | 3.66 | 0.02 | 0.35 |

Sixteen real validators wrote 21,251,600 bytes each for their first segment, which is 20.15 a transfer. With three of
them down, one that lost its whole disk voted after 8 s and had the same pieces again 14 s later, on a very crowded
machine. An export of that segment's 1,054,592 transfers, all but the last 32 blocks from shares, took 4 s.

In the simulation of four validators 20 ms apart, with one liar, the slowest look-up of an old certificate or absence
took 134 ms.

**What sealing adds to the wait.** Four validators of three threads, 90,000/s for 40 s, no burn, 20 ms round trips. One
program ran with and without shares, alternately, on 12 cores of a busy machine whose disk all four shared.

| Seed | p99 without; with, ms | Worst wait, ms | CPU µs a transfer | Memory, MB |
|---|---|---|---|---|
| 11 | 637; 650 | 656; 723 | 13.9; 17.4 | 532; 575 |
| 12 | 629; 632 | 655; 685 | 11.8; 13.6 | 529; 582 |
| 13 | 626; 641 | 674; 768 | 11.1; 12.8 | 535; 583 |

So it adds 3 to 15 ms, where the goal was under 5. Coding is only a fifth of the CPU that it adds. The rest was not
profiled. The suspects are decoding and hashing each block again as it is read, reading both shares back, and a sync of
5 MB for each block on the disk that votes use. Among 100 those writes are 17 times smaller.

**Sealing between blocks.** Every validator seals the same segment at the same moment, flat out. Sealing now works only
from a tenth of an interval after each commit until half of one. The same setting as above, for 30 s with a million
accounts, one program with a switch, in changing order. Every audit was clean.

| Seed | p99 with no sealing, ms | Flat out | Between blocks | Worst wait of the three, ms |
|---|---|---|---|---|
| 21 | 581 | 585 | 583 | 604; 624; 644 |
| 22 | 579 | 594 | 583 | 614; 704; 679 |
| 23 | 588 | 656, and the load tool fell behind | 580 | 659; 845; 650 |
| 24 | 579 | 601 | 586 | 715; 704; 685 |

So it adds 2, 4, -8 and 7 ms, where it added 4, 15, 68 and 22. The median is under 5 ms, but the noise is larger than that, on a
machine whose other cores were overloaded. The cost is that sealing an old log, or coding it again, works for only two
fifths of the time.

## Wrong guesses

- Gaps were first cut at every claim, since a false one can only cut them finer. But 33 liars could then make a round
  of 33,000 fetches. A round now cuts each gap by three random nodes' claims.
- The first test on real processes asked for each old certificate by itself, and had not finished after four minutes on
  a crowded machine. Each request bisected the headers twice, one read at a time. The two searches now run together and
  end with one read of 128 headers, and the test asks as a client does, many at a time.

## Not done

- A full disk does not shorten the `retention` by itself.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The rules

They are in `crates/core/src/history`, and `crates/node/src/history` carries them out.

1. **Seal.** A *segment* ends at each multiple of 1,024 heights, or once it has 2^20 transfers. Each validator codes it
   into 2n shares, of which any f + 1 decode. The validator in *seat* i keeps shares i and n + i. The *manifest* commits to them all.
2. **Answer.** A validator gives a manifest's hash only once it has synced both shares and read them back.
3. **Drop.** It deletes whole blocks only if it has its own shares and n - f validators, itself included, give its hash.
   It deletes its second share at n - f + w. If n - f give another hash, it codes the segment again.
4. **Rebuild.** A validator that lacks a share has it made again, and follows rules 2 and 3. The worst
   held go first. It votes meanwhile.
5. **Scrub.** It reads all its shares every 30 days, and at least one a minute. A share that is damaged or unreadable
   is a gap, until it reads well or is made again.
6. **List.** Every 2 s it lists `shares`, and takes note of its own files that have gone or come. Above 10,000 segments
   it does so less often, and at once if a share picked at random is missing. While the folder itself is not there, it
   logs that, claims no share and makes none.

Of the n - f that let blocks go, at least f + 1 are honest, with two shares each. After w losses they still have f + 1.
Of the n - f + w that let second shares go, f + 1 honest ones are left after w losses. A model visits every state of a
segment among 4 to 13 validators, with the node's own rule deciding each deletion (`model.rs`).

### Spare

Every 2 s a node asks each peer which heights it holds. A *holder* of a height is a validator with its header, and its
block or a share. `spare` in `/v1/status` is the holders of the worst held height, less 2f + 1: f may lie, and f + 1 are
needed. Second shares do not count. Once a change of validators is recorded, it is the lower of the figures before and
after that change. Voting never waits for history. Wiping a disk
waits for `spare`.

`disk_days` in the status is how long the disks of `data` and `shares` will last, at the rate of the last day. The metrics are
`tollway_history_spare` and `tollway_disk_days`, and there are alerts for a low spare and a disk that
will be full in 30 days.

### Rebuilding

Each peer computes the two shares of another segment, so a rebuild downloads 2 / (f + 1) of the history: a seventeenth
among 100. The validator checks them against a manifest that n - f - 1 others give, and tries up to f + 1 peers. A
validator decodes at most 16 MB of segments a second for all its peers together.

Among fewer than 7, or if too few hold the segment, the validator downloads the blocks, checks them against the headers
and codes them itself.

### When the validators change

Seats follow from the committees alone (`seating.rs`).

- **A validator keeps its seat,** and a joiner takes a leaver's and rebuilds its shares. To save that, copy the leaver's
  `shares` folder to the joiner before the change.
- **When n changes, new segments get a code with n seats.** So do the last 1,024 to 2,048 blocks.
- **Older segments keep their code** while it leaves a `spare` of at least w, and at least 1. That is from 3 to 6
  validators for a code of 4, 9 or from 11 to 21 for one of 16, and from 66 to 135 for one of 100. A validator with no seat
  in a code keeps nothing of those segments.
- **Beyond that they are coded again,** for which most validators download all of them. The old shares go when whole
  blocks would, and reads use either code meanwhile.
- **A leaver counts as a lost disk.** A change is safe if no height's `spare` would fall below 0 among the new
  validators, with their f, and no coding is under way that it could interrupt. So after one change, the next waits for
  the joiner's shares, and a small network that keeps only shares grows in steps.

### Reading

A node fetches only the rows that it needs, from the first f + 1 shares that prove themselves against the manifest. An
old certificate takes five round trips: the index, and the block's entries and the batch, once to find it and once to
prove it. A node without the manifest needs two more. Short reads ask 2f + 1 holders at once, so liars cannot lengthen
them. Long ones share the window with other downloads.

- **Other validators' files in `shares`** are read first, and never changed or claimed. With those of f + 1 seats, a
  validator reads everything alone.
- **Only headers prove blocks.** The liars' own shares are enough to forge a segment and its manifest.
- **An absence needs a manifest that the node computed, or that f + 1 validators gave or wrote,** since no header commits to the
  index. A read that fails is `not_ready`.
- **A follower with a `retention`** deletes blocks by age, once 2f + 1 validators have sealed them, or hold them whole below
  a later sealed segment. So does a validator, at heights for which it has no seat. A follower does not fetch expired blocks that it
  lacks. It says `pruned` of those that are not sealed, and of a transfer whose search needs both those and unsealed ones. It takes the validators' answers to show that a block is
  not sealed, so after a start or in a cut it says `not_ready`. Its statements expire with its blocks.

### Limits

- To rebuild a lost `shares` folder, the validators together read all history, which is 113 TB for each year at
  30,000/s. Back it up, above all in a small network.
- Whole blocks in a code that was made for another n may stay while f validators are silent.
- A validator counts a share only once it has compared it with the headers. So after `data` is emptied it is no
  holder until those are back.
- The block log is pruned only from the bottom. If blocks are lost for good and older
  ones are not, the segment that they leave incomplete stops all pruning.
- Each segment costs a file and about 100 bytes of memory. At 30,000/s there are 900,000 a year.

### Pruning

`retention` says how long a node keeps whole blocks: `"forever"`, or a time such as `"90 minutes"` or `"6 months"`.
`"6m"` is refused, since it could be either. Every validator also keeps a share of all history, from
which any node reads older blocks. So nodes need not agree on a value, and none loses a block. A node keeps at least three of a transfer's longest lifetimes.

`init` and `join` give a validator an hour if there are at least 16. Smaller networks and followers get `"forever"`.

- A block expires once the chain's time has moved on by the `retention`, and as many blocks have followed as fit in that
  time. A validator keeps it beyond that until a quorum has sealed it, and a follower until 2f + 1 validators have sealed it
  and hold all its earlier ones. Either can take 1,024 blocks. `tollway_history_lowest_block` shows how far
  pruning has got, and `tollway_history_segments` counts the segments sealed.
- Headers are never pruned: `data/headers` grows by 302 bytes a block, or 52 MB a day. A returning node needs them to
  prove that it is on its peers' chain. If `activity` says that no peer has them, start a node that does, or move the
  waiting node's `data/` aside.
- A node never removes a file of blocks that it cannot recognize. If such files were overwritten, move them off the
  disk, or it may fill as the blocks are fetched again.
