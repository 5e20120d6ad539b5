# Machines that their hosts starve

**Problem.** [Among 100](two-cores.md#on-worse-machines-it-is-not-mended), machines that had lost 3.5 to 5 of their 8 cores to other tenants decided every figure. One went on executing and verifying, and complained alone.
And [a slow leader](slices-speed.md#what-stands-in-the-way) added 190 ms to the p99 in calm.

**None of this was measured among 100 when it was built, and ten validators show no clear gain.** The rules were chosen so that a machine with no steal executes and leads as it did.

## Why it was not judged slow

This is read from the code and [the tables](runs/slices-among-100.txt), and was not reproduced. The machine that lost 4.9 cores was last in 54 of 137 blocks of a run whose p99 was 719 ms. The one that held the chain up had lost only 3.5.
Such a machine is near the line of 1½ times the others' time, and three things push it back over:

- Its trial runs while it verifies nothing, so the trial is quicker than its next execution.
- One trial that is only a little slower puts it back on duty for signatures.
- Each write set that takes half as long to apply as the block would to execute halves its rest.

## Which signal

| Signal | | Verdict |
|---|---|---|
| Time that the async threads wait for a core | In calm the median machine had 1.3 s a second and the ninetieth 1.9. At a third of the load they had 0.8 and 2.3. It rises with a node's own work | No |
| Lateness of timers | It sees every cause, but measures the length of a stall and not the share. No run had recorded it, so its threshold would be a guess. And it is high on every node of a crowded box | No |
| Stolen cores | They fall when the node sheds its work | No |
| **Stolen time over stolen and busy time,** from `/proc/stat` | The median machines had 6 to 22%, and most of those that a quorum waited for 40 to 73% | Built, at 40%, as the median of five blocks |

It misses other programs on the same kernel, a container's quota, and a host that reports no steal. The rule of two slow executions stays for those, so it was not replaced.
The rig stops a process in a way that no kernel counts, so `bench` tells such a node its steal. **The reading of a real steal has been tested only as parsing.**

## The rules

| Rule | Why it cannot run away |
|---|---|
| A starved node rests and leaves its signatures from its first slow execution | That still needs f + 1 others to have taken under 80% of its time |
| Its rest goes on with no trial, while f + 1 others beat its median time in most blocks | The more rest, the slower the others are. An execution that nobody outruns ends the rest |
| As leader it gives its term up, a fifth of an interval before a block's time | Not once that time has passed, so a row of starved leaders delays one block and no more |
| The deadlines pause while frames come from under f + 1 peers | So few could not evict anyone. One faulty leader leaves 2f others to be heard |

The last rule goes by the time since the (f + 1)th latest frame, and allows a heartbeat and one pause. The same allowance as the leader's would not do: when reading stops, the leader's last frame is as likely as not the older one.

## Each rule's own gain

In the simulation, among seven:

| Scene | Without | With |
|---|---|---|
| Two are down, and a needed voter gets no frames for 1 s, five times, while its syncs take 200 ms | 8 complaints, and **7 terms ended** | None |
| The longest pause in commits as a starved leader hands over, one to three seeds | 266 ms if it steps down just after a close, 263 at 200 ms before the next, and 180 to 205 at 150 | **148 to 151** at 100. It is 118 with no handover |

So the successor needs no new rule in order to slice at once. Letting it slice after a failed term was worked out and dropped: a liar could leave the beat late, step down, and have its successor miss a deadline.

With real processes, the p99s in ms, run in turn. Every audit that was read was clean. The stalls were of 15 ms, the round trips of 24, and the slow machines did not lead.

| Machines | Scene | 4a25cb70 | With the rules |
|---|---|---|---|
| Ten of 3 quiet cores, no IFMA, 30,000/s, a burn of 50 µs | Three killed, and one loses 42% | 253, 226, 246 | 242, 241, 256 |
| | Three killed, and two lose 55% | 475, 488, 435 | 347, 326, 451 |
| | Three flood, and one loses 45% | 3,505, 3,133, 3,425 | 3,317, 3,351, 3,481 |
| Seven on 6 shared cores, a burn of 35 µs | Two killed, and two lose 45%, at 8,000/s | 336, 341, 367, 359 | 358, 334, 295, 297 |
| | Six lose 45%, at 5,800/s | 492, 958 | 428, 396 |

- **The old rule already had these slow machines rest,** so the failure among 100 was not reproduced.
- In three of the nine quiet runs with the rules, and in none without, a fourth term ended early. The reasons were not kept. Among 20 further runs with a kill, that happened once, without the rules, to a term before the chain began.
- **With six of seven starved, only about f + 1 executed each block,** and the busiest node's CPU rose by a fifth. The old rule did the same in one run of two. So a majority is not sure to execute. All still derive.

## Left as it was

- **One complaint still ends everyone's patience.** If it took two, a liar could leave one honest validator out and hold each commit for seconds.
- **A term still ends only when the slowest machine of a quorum has voted.** Nothing here shortens the onset, except as that machine has less to do.
- A starved machine executes and leads as before while a block takes it under 400 ms.
- Clients are not told that a gateway is starved.
