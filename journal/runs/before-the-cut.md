# Before the cut, and each change's gain, among 100

**The question.** Half of a transfer's wait passes before its cut. How much of that is lost to cuts that it misses, and why does it miss them? And do eight async threads cost a machine with stolen cores more in wake-ups than they gain?
Both depend on 100 lanes of uneven load, on clocks that differ, and on hosts that are slow to wake a core. One machine has none of those.

**The second question.** What does each change that followed gain by itself, in calm and with 33 killed, and what holds a fare in surges and under a flood once slices stay on?

**The answer.** A third of the fares missed a cut that they had reached, for the leader's checks or for its room to cut ahead. The number of async threads makes no difference. Fewer messages gained most.
Nothing gained with a third out, where the chain waits for machines that have lost half of their cores.

## Method

100 validators of 8 cores with IFMA in five sites, 3 million accounts, a burn of 12,700 rounds, and 90,000 transfers a second. The median machine lost 0.2 to 0.3 cores to other tenants, and the worst 3.3 to 5.1.
[A patch](../trials/waits-among-100.patch) logs each batch, cut and certificate, and changes the rules by the wall clock, so rows of one run have the same leader. Its script splits the wait of every 40th transfer.
A row has 4 to 10 s, so its p99 is good to about 20 ms, and its p50 to 5. All 45 audits were clean. They replay five nodes' exports, and ran once the validators were gone, so they compared no live nodes. Times are in ms, and stages are means.

## The first set of machines

The code is 3cd87c28.

| | p50 | p99 | Client and its links | Gateway | Hop to the leader | Its check | Until the cut | Cut to commit | Missed a cut: unchecked; too far ahead |
|---|---|---|---|---|---|---|---|---|---|
| As it was | 201 | 289 | 17 | 13 | 21 | 18 | 41 | 92 | 28%; 8% |
| Four times the room to cut ahead | 195 | 276 | 16 | 12 | 20 | 18 | 35 | 92 | 27%; 1% |
| That, and frames timed by whether the last caught its cut | 192 | 275 | 17 | 13 | 20 | 17 | 34 | 91 | 24%; 2% |
| Those, and a leader that always checks at once | **179** | **251** | 17 | 12 | 19 | 8 | 32 | 91 | 13%; 1% |
| The room, and two frames a slice in place of three | 193 | 280 | 17 | 15 | 20 | 16 | 35 | 91 | 25%; 2% |
| The room, and five | 201 | 284 | 18 | 10 | 21 | 21 | 38 | 93 | 31%; 2% |

| Async threads, a run each | 8 | 4 | 2 | 1 |
|---|---|---|---|---|
| Cut to commit, in calm; with 33 killed | 94; 142 | 91; 145 | 95; 154 | 116; 399 |
| Their cores; seconds a second that they wait for one | 1.06; 1.5 | 1.04; 1.2 | 0.95; 0.6 | 0.70; 0.2 |

With one thread, the kill stopped payments for 4.7 s. A commit took 76 ms in the slice before a close, and 103 in the third, while the block before was executed.

## The second set

| Code | p50 | p99 | Until the cut | Cut to commit | Too far ahead, of the slowest 2% | With 33 killed: p99; commit; pause |
|---|---|---|---|---|---|---|
| 76bc80b0, with the next three switched off | 175 | 263 | 36 | 83 | 46% | |
| And checks at once while a slice is late | 175 | 251 | 37 | 83 | 57% | |
| And busy lanes cut further ahead, before and after the next row | 173; 180 | 262; 283 | 29; 31 | 88; 90 | 18%; 4% | |
| And the burn left to the idle class | 173 | 275 | 29 | 82 | 25% | 386; 164; 486 |
| Another run, with [fewer messages](../fewer-messages.md) too | **148** | **211** | 25 | **70** | 8% | 427; 185; 584 |
| Another, with [less work on a view's path](../path-of-a-view.md) too | 158 | 256 | 26 | 72 | 6% | 417; 155; 556 |

- **The first run's machines grew slower as it went on,** as the two figures of its third row show. So its p99s show nothing, and only its stages count.
- **Its leader was seldom late,** and had only 8% unchecked to begin with. So the prompt checks gained there far less than with the first set's.
- **The last run's leader was slower:** its checks took 15 ms against 10. That hides the last change, which cut the deriving threads' time from 0.115 cores to 0.04, and the 4 ms of deriving to 3.

The last row's code had a p99 of 317 in clumps and surges. Under a flood by 33 it had a p50 of 586 and a p99 of 1,064, from 9 s after the flood began.
