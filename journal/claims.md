# What frames cost a large committee

**Problem.** Every frame had a claim for every lane. A node got about 40 frames a second from each validator, so it read 40 n² claims a second, at about 130 ns each, under the lanes' lock. That lock would fill near 450 validators.

**A wrong guess.** The plan was to name only the lanes that changed. That helps an idle network. At rush hour it saves nothing: every gateway writes a batch with every frame, so every lane changes between any two frames.

**Choice.** A claim is sent only when it has changed, and claims are sent less often. They matter most just before a cut. So they wait for 0.72 ms a validator, at most a quarter of an interval, and at most a third of the time that was left to the block.
Among 100 that is about 10 times a block, where it was 20. Among 4 it is nearly every frame.

A frame can be lost with its connection, or ignored by a node that is catching up. So a claim of an uncommitted batch is repeated every 250 ms, and any other once in a batch's lifetime.
A node used to keep one claim for a batch that it lacked, and relied on later ones being repeated. It now keeps the lowest and the latest.

| 40 validators at 1,200/s on 12 cores, one run each | Cores of the busiest node | µs a transfer | The sockets' threads | MB/s received |
|---|---|---|---|---|
| Every claim in every frame | 0.20 | 177 | 167 | 0.9 |
| **Changes, at intervals** | 0.19 | 167 | 152 | 0.6 |

The figure for the sockets' threads includes the launch. At this size a frame's cost is nearly all in sending and receiving it, so the gain is small, and one pair of runs does not prove it. It was not run among 100.

## Fewer frames

A profile of 60 validators on one machine had 84% of its time in the sockets' threads, and no function over 7%. The cost is the number of messages. Two changes lower it, and neither was timed alone.

- **Above 55 validators, news waits as long as claims do,** which is 72 ms among 100, and so does the first frame after a block is due. Only frames just before a cut shorten a wait. By count, a block has about 14 where it had 20.
- **A claim that is early only because a block nears goes to the leader alone,** unless a frame goes to all anyway. That saves about four more on a quiet network, and none at rush hour.
  Always doing so would leave voters not knowing who holds a scattered batch when the cut comes.

## What 1,000 need

**The work still grows as n².** Only the factor has fallen. These are estimates for one node at 90,000/s, from 20 reports of claims and 8 to 14 of vouches a second, and 38% of lanes in each of the latter.

| Validators | Claims a second, before; now | Their time, before; now | Claims and vouches in MB/s, before; now | Frames a second | Transfers a batch |
|---|---|---|---|---|---|
| 100 | 0.4; 0.2 million | 5%; 3% of the lock | 2; 3 | 4,000 | 22 |
| 300 | 3.4; 1.6 million | 44%; 21% | 17; 20 | 11,400 | 8 |
| 1,000 | 38; 18 million | 490%; 230% | 190; 220 | 38,000 | 2.4 |
| 1,000, idle | 4; 0.25 million | 52%; 3% | 20; 1.5 | 4,000 | |

So the lock now fills near 650, and [vouches](vouching.md) take back the bytes that claims gave up. The transfers themselves are 10 MB/s. A thousand validators need three more changes, none of which is built.

1. **Fewer lanes in use than validators.** With 2.4 transfers a batch, headers outweigh a third of the transfers, and verifying them costs more than a node's share of the senders' signatures. If only about 100 validators wrote at a time,
   in turns, and the rest forwarded to them, only those lanes would change. The present frames would then carry 100 n claims: 1.8 million a second, and about 38 MB/s with vouches. This is the change that removes a power of n.
2. **A list of lanes in place of a byte for each,** when few have changed. Those bytes are 18 of the 38 MB/s.
3. **Claims just before a block sent only to the leader,** which is the only node that needs them then. That halves what the others read.

Votes need less. Among 1,000, a node gets 3,000 votes and words and 670 certificates a block. At about 40 µs for sending and receiving each, that is 0.3 cores, or 5 ms a round on eight.
Decompressing a quorum's signatures takes 11 ms a round on the engine's one task, and would have to be spread. [Sealing](sealed-votes.md) is off at that size, so a commit has four message delays.

## A hundred on one machine still do not fit

At ffc489be, on 32 cores without IFMA, with 12 million accounts, the burn and 3,000/s, three audited runs had a p99 of 8.7, 4.0 and 4.1 s, where the aim is 1 s. The cores were full, and the load tool was late too.
Each validator had up to 470 MB of private memory, where the aim is 400. They were committing within 11 s of launch. The build before these changes was not run there.
