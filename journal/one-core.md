# One core, and one commit stream

**Problem.** The protocol was tasks that shared locks. Thirteen closures in six files changed the chain, and the voting rules lay
between seven awaits, so they were tested by searching the logs of real processes. A commit became known in three places at three
moments: the live ids, a channel to the gateway that dropped what did not fit, and the tip. Four mechanisms in the gateway made up for
the gaps between them, and two wrong answers had come from those gaps ([bugs.md](bugs.md)).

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
- We expected pure machines to be shorter. At first every part grew, by 9% in all: each machine needs its events, its actions and a driver.
