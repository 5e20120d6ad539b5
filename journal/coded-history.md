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
