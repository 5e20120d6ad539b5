# Fewer messages in a view

**Problem.** Among 100, a view took 106 ms against a limit of 42, and a validator's async threads ran 1.1 cores even with little load. It sent about 365 messages a view besides frames.

## What one view costs

One validator of 34, at 2,000 transfers a second with round trips of 20 ms, on 18 shared cores. [A patch](trials/view-counts.patch) counts each task's polls and CPU time, and `perf stat` the calls of the kernel.

| Sent | 0.4.0 | Now | Among 100, by the code: 0.4.0; now |
|---|---|---|---|
| First votes; sealed votes | 33; 33 | 33; 33 | 99; 99 in both |
| Words of saving, and cuts | 34 | **10** | 100; **10** |
| Certificates | 32 | **16** | 68; **16** |
| Questions of freshness, and answers | 30 | 29 | About 50 |
| Frames | 126 | 120 | Up to 297 |
| Writes; reads | 294; 245 | 242; 215 | |
| Calls of `futex`; switches of thread | 191; 403 | 196; 408 | |
| Syncs, of which two are for votes | 7 | 7 | |

| Async task, in 0.4.0 | Polls | µs |
|---|---|---|
| The engine's batcher: two pairings, and a square root for each vote | 21 | 5,270 |
| The sockets' writers | 261 | 5,070 |
| Their readers | 244 | 3,160 |
| The engine's voter: two signatures, sealing and the journal | 9 | 1,760 |
| Frames; the lanes' timer; checks | 20; 24; 26 | 1,220; 590; 550 |
| Each peer's room among the unread messages | 271 | 1,130 |
| Opening sealed votes | 10 | 510 |
| All, with the rig's own delay | 1,256 | 22,600 |

The profile is flat: the kernel has 31%, of which a third is waking threads, the curve 16, tokio and futures 12, the library's transport 8, the allocator 6, the lanes 3, clocks 3, the cipher 3, and metrics 0.4.
**A message costs about 38 µs between its two ends, and no part of that stands out.** So only sending fewer pays.

A vote passes three tasks on its way out: the engine, the router and the socket's writer. On its way in it passes the reader, two queues' tasks and the batcher, which tokio runs on one thread if nothing else wakes.

## The changes

All but the last two apply from 33 validators, and need nothing of 0.4.0.

**Certificates go to eight.** They are spread round the ring, at distances that all validators draw from the view. A validator that lacks votes gets the certificate from one of its eight, unless all are faulty: 1 view in 6,000 with f placed at random, and never with f in a row.
If no other certificate follows within 200 ms, the last goes round the ring of f + 1 as before.

| Not built | Why |
|---|---|
| Only when overdue | Liars that vote to only some validators would add 200 ms to every view |
| From whoever did not vote, in place of its vote | That work falls on the slowest machines. And a leader that shows its block to a bare quorum leaves the rest with nothing |

**The word "saved" goes to the same eight and the leader.** A slow validator needs one word for the header, and a majority's only if the quorum needs it. So everyone is told at once if the last view had under q + f / 2 voters, or took over 100 ms from the save to the finalization.
Otherwise the rest are told after those 100 ms. Nothing is said of a view that is final.

By the logs of a calm run among 100, the 67th validator is ready for its second vote about 1 ms later without the words. Liars that cast first votes and withhold the second can make every other view wait the 100 ms for a slow validator's sake, if its own work takes longer.

| Not built | Why |
|---|---|
| Only to those that lag | A majority must agree on who lags, and each site sees another order |
| Inside the first vote | The save ends some milliseconds after the vote leaves |
| A slow validator keeps quiet once it has heard a majority | Liars could so silence most honest validators |

**Late sealed votes open as the quorum's did.** Each took the lowest-numbered shares, and so needed an interpolation of its own. **No vote is decompressed after its certificate.** **A connection keeps one timer,** where each read had its own.

## Tried, and not kept

| | Measured | Why not |
|---|---|---|
| Up to eight messages in one write | 8% fewer writes, and no CPU that shows | Two messages for one peer seldom wait together. The library counts messages and not bytes, so a vote could wait behind eight of a megabyte each |
| No task between the transport and a channel's reader | Not built. That task and its work are 5% of the async threads' time, and a bare hop about half of that | It bounds the bytes of a channel that nobody reads. A reader that empties the transport itself would need a timer for when it stops |

## The slow follower

From the logs of three runs among 100 with 33 killed, before these changes. They are means in ms for whichever validator voted last, and a trip is about 12.

| From | Until it has | | On its path |
|---|---|---|---|
| The 51st first vote is sent | Decided | 16 to 21 | Five tasks, and no signature check |
| | Synced and sent its first vote | 8 to 10 | A signature, and one sync on another thread |
| The last first vote is sent | The notarization | 37 to 42 | 66 square roots and a pairing |
| | Decided | 1 | Two tasks |
| | Synced and sealed its second vote | 7 to 10 | A signature, and one sync |

The median validator syncs in 2 ms, and has the notarization after 21. No step is needless to a follower: the engine takes no notarization unchecked, and both syncs are promised.
