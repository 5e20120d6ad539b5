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

The first two apply from 33 validators. Only the last changes what a message holds.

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

**A sealed vote carries its signature's second coordinate,** from protocol version 7. Among 100, the last vote of a quorum led to the notarization in 16.6 ms and to the finalization in 22.5.
Part of that is 67 square roots in a row, since sealed votes all open at once. The receiver now only checks the coordinate, and ignores a false one. It costs 48 bytes on 2,700.
First votes could carry it too. That would save as much CPU and little time, since they are decompressed as they come.

## Each change's own gain

A quiet machine of 32 cores, in turn, three runs each, all with clean audits. It is `tollway-rig bench --validators 34 --round-trip-ms 20 --rate 2000 --accounts 100000 --burn-us 0 --threads 4`, with the counting patch and switches.
The rows with one change also have the late votes' interpolation and the one timer, which had no switch.

| | Messages a view | Async CPU a view, ms | A slice's commit, ms | p50 | p99 |
|---|---|---|---|---|---|
| Before | 281, 284, 283 | 27.5, 26.0, 26.1 | 76, 66, 66 | 135, 123, 122 | 197, 170, 168 |
| Certificates to eight | 270, 267, 271 | 25.5, 26.9, 25.3 | 65, 79, 64 | 122, 134, 121 | 161, 222, 165 |
| Words to nine | 261, 259, 261 | 25.3, 24.5, 25.4 | 65, 62, 64 | 122, 118, 120 | 166, 158, 163 |
| **All** | **245, 247, 248** | **23.8, 24.2, 24.2** | **61, 62, 61** | **117, 117, 118** | **153, 156, 161** |
| All, and eight messages in a write | 245, 249, 245 | 23.9, 24.3, 23.7 | 61, 62, 60 | 117, 117, 117 | 165, 154, 157 |
| 11 killed, before | 285, 285, 288 | 23.2, 21.1, 22.2 | 56, 55, 56 | 110, 108, 107 | 142, 143, 139 |
| 11 killed, all | 271, 270, 271 | 21.1, 21.1, 20.5 | 55, 55, 54 | 108, 107, 107 | 147, 145, 139 |

100 validators overload that machine, so only their tasks' CPU says anything. It is in ms a view.

| | Batcher | Opening sealed votes |
|---|---|---|
| Before | 9.9, 9.7, 9.5 | 6.4, 6.6, 6.3 |
| All but the coordinate | 8.3, 8.0, 8.6 | 3.5, 3.3, 3.6 |
| All | 7.0, 7.5, 6.9 | 3.7, 4.0, 3.6 |

So the late votes' interpolation saves 3 ms, skipping late square roots about 1.4, and the coordinate about 1. The one timer was not measured alone.

**Among 100 machines** at 90,000 a second, one run with all but the coordinate had a p50 of 148 ms and a p99 of 211, where the run before had 173 and 255. A commit took 70 ms for 83. Leaders differ between runs, and that moves these figures as much.
**With 33 killed nothing was gained.** Everyone then gets the words, and only the certificates are fewer.

## Tried, and not kept

| | Measured | Why not |
|---|---|---|
| Up to eight messages in one write | 8% fewer writes on crowded cores, and no CPU or time that shows | Two messages for one peer seldom wait together. The library counts messages and not bytes, so a vote could wait behind eight of a megabyte each |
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

On worse machines, the five steps took 28, 17, 33, 1 and 15 ms in one run before the changes, and 35, 20, 40, 1 and 18 in one after. In a second run after them, the first three took 31, 16 and 33.
**So the follower's path is no shorter.** The engine's own work is about 10 ms a view, so most of that is probably waiting for cores that its host has taken.

| Not built | Why |
|---|---|
| Sign and sync the first vote while the majority's are awaited | It would hide one sync. But the engine counts its own vote at once, and could put it in a certificate for a root that this node lacks |
| Sync on the engine's own thread | It would save two wake-ups in each sync. But a disk that hangs would hold an async thread, and the tasks queued on it |
