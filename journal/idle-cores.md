# The idle core at the limit, and the frames beside it

**Problem.** [Among 100 in overload](runs/where-the-time-goes.md) the chain ordered 138,000/s. The median machine had 0.95 of its 8 cores idle, though it always had a block to execute. Execution got about 4.2 cores.

## Where the idle time was

Of execution's 8 threads, 3.6 ran and 2.8 were queued for a core, on average. The rest slept. [They pause](cost-of-a-transfer.md#deriving-on-busy-cores) while a block is derived and while its ids are committed, which took 34 and 13 ms
of each 535. Those jobs need only about 65 ms of CPU in all, and mostly wait for stolen or busy cores. So most cores were idle for a tenth of the time. Machines that adopted write sets were idle too.

**Wrong guesses.** The gap between two executions was under 1 ms on a machine that was behind. The serial steps after the burn come to about 15 ms a block by estimate, or 3%.

| Option | |
|---|---|
| No pause | A derivation then took six times as long |
| All of execution in the kernel's idle class | [It starves](sharing-the-cores.md) whenever another program is busy |
| Moving its threads to that class during a pause | An ordinary user's thread cannot come back |
| Starting the next block's burn early | Its seeds need this block's result, on purpose |
| **A second set of threads in that class, which only help with the burn** | Chosen |

The burn is cut into tasks of half a millisecond. Any thread takes the next. Helpers never pause, and lose their core to any other thread at once. Nothing waits for one: when no task is left, the ordinary threads do again
whatever a helper still holds. Every burn is still computed, at its full cost.

Helpers exist only on Linux, and only if `threads` covers every core that the process can run on. Otherwise they would take cores that the operator kept back, or use up a container's quota.

| One validator of 5 cores, offered 125,000/s, in turn, not audited | Committed a second | A block's execution, ms | The helpers' µs a transfer |
|---|---|---|---|
| Without | 116,300; 121,200 | 513; 505 | |
| With | 123,400; 124,800, which is all | 486; 462 | 5.2; 3.4 |

That machine had little idle time to begin with, and the second build also gathered signatures for longer, which saved about 0.9 µs.

In the [second run among 100](runs/where-the-time-goes.md) the helpers ran for 0.8 cores, and the chain ordered 150,000/s, which is the floor's size. **The median machine still had 0.84 cores idle,** and took about 520 ms a block.
Its helpers were awake four fifths of the time, so what is idle now is mostly the time in which it executes nothing. It completed only a quarter of the blocks, and adopted the rest, after burning nearly as much as if it had executed them all.
Beside execution, 3.1 of its cores went to checking, messages, the kernel and other tenants. The 4.9 that are left allow about 170,000/s. For 200,000/s, that 3.1 has to fall to 2.3.

## Fewer frames when blocks are nearly full

Messages were the largest cost after the burn: 0.66 cores in the sockets' threads, 0.18 in soft interrupts, and about 0.25 in interrupting other threads. A validator got 4,000 frames a second. Half were the rush before a block,
which lets a transfer reach it some 50 ms later. Where blocks are nearly full, a transfer waits far longer than that for want of those cores.

After a block of over three quarters of the budget, a committee of 12 or more skips the rush. One frame goes 1.5 ticks before the block, with the last vouches. A batch then goes early only if it is three quarters full, and not half.
The leader keeps its rush. Every validator sees the same block, so they change together. Nor does everyone then verify the newest batches early, since the cut seldom reaches them.
**Neither change has run among 100.**

| The lanes' test network, 100 machines in five sites, each always with a batch to send | Frames a block, from each | The newest batch cut, ms old: mean; worst lane |
|---|---|---|
| With the rush | 15.7 | 4; 8 |
| Without | 8.0 | 16; 71 |

[The model](trials/frames-model.patch) counts frames and has no cost for them. Among 25 real validators on 7 cores, with blocks 81% full, it gained nothing that could be seen: 32.3 and 31.1 µs a transfer against 33.2 and 31.8,
with a p99 of 637 and 646 ms against 647 and 634. Their pause is only 18 ms, and their gateways had a batch less often than that.

**The cost of one message stands.** Among 16 it was about 100 µs to send one and receive one. A quarter is the kernel, and no function in the rest is over 3%: each message passes through five tasks, on cold caches.
Fewer threads for sockets [gained little](cost-of-a-transfer.md#what-gained-nothing). What is left is a transport of our own, or fewer lanes that write.
