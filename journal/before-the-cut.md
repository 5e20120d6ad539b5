# Cuts that a fare misses, and the burn beside the votes

**Problem.** [Among 100](runs/before-the-cut.md) a fare waited 201 ms, of which its commit took 92. Of the slowest 2%, 60% had missed a cut because the leader had not checked them, and 21 to 50% because their lane was too far ahead of what was ready.
And a commit took 26 ms longer while the block before was being executed.

## Checks while a slice is late

The lanes told the time to the next cut by the slices' due times. But a leader cuts a slice only once the last is notarized, which was mostly a little after the next was due. From that moment the next cut seemed a whole spacing away.
So the batches that had been timed for this very cut waited 20 ms for a round of signatures.

A cut is now expected one spacing after the last arrived, if that is sooner, and at any moment once that has passed. Voters go by the same rule, so they have verified what the cut names when it comes.
With a leader that was often late, always checking at once gained 13 ms of the p50 and 24 of the p99. With one that was on time, the rule as built gained nothing that shows. Checking took 0.68 cores against 0.65.

## The room to cut ahead

Each lane could be cut a hundredth of an answer ahead, which is 71 transfers. Clients prefer their quickest gateways, which got up to three times the mean, and two requests then fill that.

| Option | |
|---|---|
| Four times the room | Gained 6 ms of the p50 and 13 of the p99. But f liars could make the leader supply four times as much, which takes longer than its bound |
| Share the answer among the busy lanes | [Dropped before](cutting-ahead.md), since liars get three times as much |
| **Raise the level until the deepest f lanes have their equal parts of an answer between them** | Chosen. Liars get exactly what they had |

Fares that missed a cut for this fell from 20% to 5%, and the wait for a cut from 37 ms to 30.

## The burn on idle cores

The kernel moves a thread that wakes to a core that runs the idle class, as it does to a free one. Beside an ordinary thread, whatever its niceness, it stays where it was, and often behind other work for votes.
So ordinary threads now leave the burn to [the idle class](idle-cores.md) while that keeps half of the floor's pace and will end within an interval. If it falls behind, or another block waits, they all join as before. So nothing starves beside a busy program.
[An earlier trial](slices-speed.md#what-was-built-from-that) asked for a pace that ended by the next block's date, which the idle class could not keep.

| Switched in one run: off, on, off | | | |
|---|---|---|---|
| Cut to commit, ms | 88 | 82 | 90 |
| Seconds a second that async threads wait for a core | 1.6 | 1.1 | 1.5 |
| A block's execution, ms | 347 | 396 | 342 |
| p99 | 262 | 275 | 283 |

**It shortens a commit, and its gain to the p99 is not shown.** Execution takes 50 ms longer, so with slices it no longer waits 100 ms for its block's commit.
A node measures its capacity by that time too. Beside another busy program the idle class may only just keep pace, and the node then reports less than it could execute. That was read from the code, and not measured.

## What failed, or was left

- **Fewer async threads.** We guessed that their 1.5 s a second of waiting were wake-ups. Two threads wait less, and commit no sooner. One cannot keep up.
- **Timing frames by feedback.** Clocks were up to 33 ms apart, and the lead of a frame counts that twice. A gateway that moved its last frame by whether it had caught the cut gained 3 ms, which is no more than the noise.
- **More or fewer frames.** Five a slice cost 6 ms. Two gained nothing, and saved no CPU, since a lane has a batch only about every 40 ms.
- **Promises that lapse.** A gateway sends rows on at once only if it has executed to within k of a quorum's [promises](round-beside-the-batch.md). At the peak that fails just before a block's execution ends, and the rows wait 35 to 45 ms for a round.
  It is 2% of fares, and 8 to 19% at gateways that are little used. A round just after each close would cover most, but all 100 would then ask at once, during the first slice's votes. We put the gain at 4 ms of the p99, and did not build it.
