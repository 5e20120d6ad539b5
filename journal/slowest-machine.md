# Waiting for the slowest machine

**Problem.** With 33 of 100 out, every quorum needs the slowest honest machine, which had lost over half of its cores to other tenants. [Following](following.md) spared it the work on a block.
A trace of all 100 machines at 90,000/s then showed what still waited for it. Times are the median validator's, in ms from the block's date.

| | A majority has voted | Notarized | A quorum has entered the next view | Finalized | Committed |
|---|---|---|---|---|---|
| 33 killed | 51 | 147 | 226 | 234 | 244 |
| 33 flood and cast no votes | about 130 | 447 | 598 | 724 | 734 |

## Each wait

| A payment waits until the slowest machine has | Seen | Now |
|---|---|---|
| Claimed its batch | With 33 killed, blocks held 17,000 to 72,000 transfers where 45,000 were due. The slowest 1% lost a whole block | **No,** while the others are silent. Still so if they lie and deny what they hold |
| Got the state after block n − 3 | Under lies, in 32 of 42 blocks, for 290 ms | Still so, since no validator may vote on a root that it lacks. It has less else to do |
| Notarized the parent | Only when a view outlasts an interval | The same. With slices it is every view. The vote guard's proof rules out voting ahead |
| Signed and synced its *notarize* | 40 ms of its 125 | Always |
| Signed and synced its *finalize* | | Always |
| Passed on the others' words, under false shares | 126 ms | **No.** [Shares are checked](sealed-votes.md#checking-the-shares) |

## Cutting without its claim

With validators silent, a leader already cut what 56 held. But it took only one burst of each lane that way, which is 300 transfers or 220 ms of a gateway's traffic, and the slowest machine often stalled for longer.
And a slow voter asked the leader for all that it had cut ahead, which soon passed one answer's worth and switched all cutting ahead off for a minute. Both are read from the code: the trace does not show which of them struck.

Now the holders supply what 56 hold, and the leader only the newest few transfers. The burst bounds what liars can make voters repair, so it grows as fewer liars can be left: with s silent it is f / (f − s) bursts, and one for a silent gateway's lane.

**Not built:** the same when liars deny their holdings and are not silent. They can as well claim each batch just as late as the slowest machine, so only an unconditional threshold would help, and that lets them scatter to 23 honest holders.

## Resting in an overload

A node rests if f + 1 others execute a block far sooner. Their time was counted from the block's arrival. Under the flood they were a block behind themselves, so a block took them 890 ms by that count and 520 in truth.
A machine that needed 1,200 was then not "far slower", and one that began after the others had finished counted its own lateness as theirs. The slowest finished no execution in 20 s, yet spent a core on its background threads, where one that only adopted spent 0.3.
The machines that adopted every block still verified 48,000 to 80,000 signatures a second.

Now the others' time runs from when they had executed the parent, if that is later, and ends when they agreed. A far slower node also waits twice as long before it takes over a lane's signatures, so that the others' taking over can spare it.
It does take over in the end, since liars that endorse at chosen moments could make many nodes think themselves slow.

**A wrong guess.** The wait for the state looked like a fault of adoption. It is mostly a queue. The 34th fastest machine ended each block about 540 ms after the last, so the chain ran at its speed, and the queue before execution grew until something pushed back.
That something is the slowest voter's state. Blocks came 539 ms apart on average, so no adoption could have ordered more than a twentieth more.

## Among 100 again

One run of each, on other machines, whose slowest had lost as many cores. The code had all of the above, the new rules for [leaders](blaming-leaders.md) and [repair](repair.md), and quicker execution and fewer vouches from other work.
So no row is one change's own gain, though most can have only one cause.

| | Before | After |
|---|---|---|
| **33 lying:** a commit, ms | 734 | **332** |
| From the quorum's words to the finalization, ms | 126 | 14 |
| Blocks whose last voter waited for its state | 32 of 42 | 3 of 48 |
| Signatures a second on the three slowest machines | 48,000 to 55,000 | 9,000 to 12,000 |
| Their background threads, in cores | 0.3 to 1.0 | 0.3 |
| Honest leaders evicted | At least 1 | 0 |
| The gap at the onset, s | 2.9 | **2.4,** with four liars in a row |
| p99, s | 16 | **13.8** |
| **33 killed:** transfers in a block, of 45,000 due | 17,000 to 72,000 | 37,000 to 53,000 |
| A commit, ms | 244 | 264 |
| The gap at the onset, s | 1.05 | **1.35** |
| p99 from 3 s after the kill, ms | 1,180 | 980 |

**What stands in the way.**

- **A commit with a third out is three of the slowest machine's hops,** of 30 to 100 ms each, as its threads wait for a core. Only less work for its network threads, or one sync fewer, would shorten them.
- **Neither gap meets its target** of 1 and 1.5 s. A kill's gap is the time from the last commit to the kill, 400 ms of silence, about 80 ms for each of four terms, and a commit. The first kill came just after a commit, and the second 350 ms after one.
  Under lies the first leader took 880 ms, each further one 370 to 440, of which 110 is the slowest machine's vote to end the term, and the first commit 400.
- **The p99 under lies is the backlog's.** The chain ordered 150,000 a second, and honest fares got 82,000 of the 90,000 that they offered.

## What following did not make needless

| Mechanism | Verdict |
|---|---|
| The grace before an eviction, and its exceptions | [Deleted](blaming-leaders.md) |
| The pause of sealing | Deleted |
| Resting, and leaving the signature duty | Kept. A follower needs the state, and 16 of the 67 honest machines adopted over two thirds of all blocks under the flood. The slowest one's threads for votes queued 3 s a second for a core, so whatever else it runs delays every commit |
| Putting a write set off until the next commit | Kept then, and [since deleted](two-cores.md) |
| [The first vote's sync](following.md#the-first-votes-sync) | Kept. It costs the slowest machine up to 40 ms a commit. Promise D3 says that votes are synced first. The patch's other obstacle, going back to 0.3.0, went with data format 6 |
