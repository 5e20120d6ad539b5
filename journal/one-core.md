# One core, and one commit stream

**Problem.** The protocol was tasks that shared locks. Thirteen closures in six files changed the chain, and the voting rules lay
between seven awaits, so they were tested by searching the logs of real processes. A commit became known in three places at three
moments: the live ids, a channel to the gateway that dropped what did not fit, and the tip. Four mechanisms in the gateway made up for
the gaps between them, and two wrong answers had come from those gaps ([bugs.md](bugs/bugs.md)).

## Who owns the chain

| Option | |
|---|---|
| A pure tree behind the old lock | Not built. Nothing could wait while holding it, so the stream would still have to drop or grow without bound |
| One task for the whole protocol | Not built. A vote would queue behind a client's request and a peer's batch |
| **One task for the tree, and immutable snapshots for readers** | The tree is a few blocks long, so a snapshot is a few pointer copies |

The voter is a function from a snapshot to a verdict, which may be "get this, and ask again". It starts from the top each time. The old
code checked that the node was current, waited five times, and then had to look the state up again in case it had been repaired meanwhile.

The lanes are the exception to one owner. Their machine is pure, but it sits behind one lock, so that a proposal reads it directly.

## What a gateway judges by

Publishing once was not enough. When execution lagged, the tip's reserve was for an *earlier* block than the last commit, and the
transfers in between were in neither the reserve nor the gateway's pending table.

- *Keep ordered transfers pending until a reserve covers them.* That is the same bookkeeping in a new place.
- *Refuse everything while the reserve is not exact.* With k = 1 that is a part of every interval.
- **Give the gateway a reserve on the newest base that it has.** It counts fewer credits and more worst cases, so it can only refuse more.
  Blocks are never judged by it, and the voter asserts that.

## Certificates wait for the disk

A certificate used to leave before the gateway's own disk had the block, since a quorum's already did. But then a block was announced that
the store could not read, and the gateway kept a second cache of recent blocks, and a rule for rows that were unreadable for a moment.
Now the order is disk, memory, stream. A validator began that write when the block was notarized, a round of votes earlier, so it seldom
waits. A follower, or a validator with a stalled disk, does.

## What went wrong

- The simulation failed at once with k = 0: "admitted with block 11 ordered and 10 executed". The status counts a block as ordered once the
  store has it, and the check of lag went by the tip. The two had been set in one breath, and now a task lay between them.
- The first stream left out the blocks below a snapshot, since they never enter the tree. A gateway that skipped ahead then kept their
  transfers pending, and gave too low a `spendable`. The plan `power-cut-1098` caught it.
- **We expected pure machines to be shorter, and they are not.** Each needs its events, its actions and a driver, and then gets the table tests that it makes possible.
  Every part grew. A second pass over each, by a fresh reader, removed under 800 lines, and closing the attacks on the new queue put much of that back.
  `node` and `client` had 25,047 lines of Rust at `c3df57c`. With `core` they have 27,252 at `7df48c3`: 1,100 more outside tests, and 1,100 more in them. Constants outside tests fell from 283 to 255.
  Moving code to other crates, or writing it more densely, would have met the aim of fewer lines in name only.

## What it cost

The limits were a p99 at 90,000/s within 2%, and the highest rate with no burn within 5%. Both held. The two commits ran in turn, three
times each, on an idle 32-core EPYC, with 4 validators and 12 million accounts. Each used its own rig: the load and the report are the
same code in both, but the client is not. Every run is here, and every audit was clean.

| `tollway-rig bench` with | Figure | Before, `c3df57c` | After, `d1e01d2` | Change in the median |
|---|---|---|---|---|
| `--rate 90000 --seconds 20` | p99, ms | 589, 573, 577 | 582, 578, 578 | +0.2% |
| | CPU a transfer, µs | 54.9, 53.0, 52.7 | 54.4, 53.3, 53.1 | +0.6% |
| `--burn-us 0 --rate 400000 --seconds 10` | committed, thousands a second | 232, 265, 241 | 261, 253, 258 | +7% |
| | p99, s | 10.6, 9.0, 9.8 | 5.5, 6.0, 6.0 | -39% |
| `--burn-us 0 --rate 220000 --seconds 8` | p99, ms | 628, 619, 617 | 606, 630, 620 | +0.2% |
| the same at 243,000 | p99, ms | 679, 631, 643 | 640, 662, 624 | -0.5% |
| the same at 255,000 | p99, ms | 948, 692, 680 | 788, 814, 774 | **+14%** |
| | committed, thousands a second | 246, 254, 256 | 250, 249, 251 | -1.3% |
| `--cores 8 --block-interval-ms 50 --burn-us 0 --rate 30000 --seconds 10` | p99, ms | 89, 88, 89 | 85, 85, 86 | -4% |

- Both held 255,000/s with a p99 under 1 s in every run. Nothing between that and 400,000/s was tried, so the highest rate held is not
  known exactly. At 255,000/s both are at the machine's limit, and the new code waited longer in two pairs of three.
- The gain under overload lies within the old code's range, and the new client has a part in it.
- We feared that making certificates wait for the disk would show. It did not: at 90,000/s a block committed a mean of 57, 51 and 55 ms
  after its time, against 62, 51 and 53 ms, and the stage `certificate` took 5.0 to 5.4 ms against 5.8 to 7.2 ms.
- On a busy Xeon with IFMA, with 3 million accounts and no burn, both held 400,000/s for 6 s. **There the new code was slower,** in two
  runs each: p99s of 635 and 615 ms against 597 and 597 ms, and 10.1 and 8.9 µs a transfer against 8.7 and 8.4 µs.
  The machine grew quieter as they went, and the new code ran first in each pair.

The same comparison was made at `89839a6`, after the gateway's pacing and defences had changed. Both limits held again, the second narrowly.

| | `c3df57c` | `89839a6` | Change in the median |
|---|---|---|---|
| p99 at 90,000/s, ms | 597, 578, 578 | 590, 575, 577 | -0.2% |
| Highest rate held with no burn, thousands a second, in steps of 11 | 256, 267, 267 | 245, 267, 256 | -4.1% |
| Committed of 400,000/s, thousands a second | 223, 251, 253 | 245, 255, 244 | -2.4% |
| p99 in that overload, s | 12.6, 10.6, 10.6 | 7.1, 6.8, 6.8 | -36% |
| p99 with 50 ms blocks, ms | 88, 87, 86 | 85, 85, 85 | -2% |

Nothing above 267,000/s was tried, so the old code's highest rate may be higher than it shows.
