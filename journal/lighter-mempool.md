# The mempool's one task

**Problem.** One task judges, queues and batches every client's transfers. A lone validator with 10 threads, offered 330,000/s, committed 258,000/s on 3.8 cores, with that task always busy.

**Where its time went.** Of about 3.3 µs a transfer, 1.2 were look-ups in the reserve, 1.4 its own tables, 0.2 arithmetic on durations, and 0.2 the fair queue. Nearly all of the first two are cache misses.
It looked at the reserve at submission and at acceptance if the sender had anything under way, and again for everything that had waited through a block. Under overload that is everything.

**Chosen.** The check, on another thread, reports what each sender can spend. The task keeps that as a lower bound, takes ordered debits off it, and looks again only if it might not be enough, or if the sender has spent through another gateway.
Entries are in a slab, and queues hold their slots. The room in a queue is worked out once for a request. The search for expired transfers is skipped until one can have expired.

On 32 cores without IFMA, with no burn, three runs each in turn, new seeds and clean audits. The new build also [sends before the quorum's round](round-beside-the-batch.md), which for one validator is no wait at all.

| Committed a second | Before | After |
|---|---|---|
| One validator with 20 threads, offered 450,000 | 209,000; 254,000; 226,000 | 321,000; 282,000; 316,000 |
| Four validators, offered 600,000 | 337,000; 349,000; 330,000 | 403,000; 374,000; 411,000 |

In five of the six runs with four, the load tool said that it was a bottleneck too. The four changes were not timed apart.

**A wrong guess.** We expected 0.9 µs. But the misses in the task's own tables had overlapped with those in the reserve, and now stand alone. The task is still the cap.

## Taking the misses together

A second profile gave the task 3.2 µs a transfer, and following a block 0.7. Nearly all of it was misses in three hash tables, about 0.3 µs each.

| Option | Verdict |
|---|---|
| Several tasks, by sender | Not built. The fair queue and the lane do not divide by sender, and it would spread the misses over more cores without saving any |
| **Tables with linear probing, whose places are fetched for a whole request at once** | Chosen. Entries are in a ring, so they are read in order, and the check asks the reserve in bulk too |

With IFMA, on 12 cores, offered 400,000/s, one run each: a lone validator committed 232,000/s before, and all of it after. The second build also had the new kinds of transfer, which make each about twice as large in memory.
By its profile the task now takes about 1.4 µs with the block, which would allow 700,000/s. That rate has not been reached.

**The client was the next cap.** Offered more than they could carry, four validators fell to 150,000/s with empty queues, while the client's one task was seconds behind. It kept a count and an ordered index for every waiting rider.
Now a few shared counters find the hot senders, and only those are indexed while they lack room.

Both changes, and a batch's weight kept with it, on 32 cores **without IFMA**, where signatures take most of the time. Three runs each in turn, with new seeds and clean audits. The host took cores away in the later rounds.

| Offered 650,000/s with no burn: committed, thousands a second | Before | After |
|---|---|---|
| One validator with 20 threads | 250; 312; 204 | 395; 301; 322 |
| Four validators | 130; 235; 199 | 279; 296; 223 |

The ranges overlap, and the changes were not timed apart. That build still indexed riders that were paused, which a later profile showed to be most of them. The present one has not been timed.

**Still open.** In all those runs of four, the gateways' queues were nearly empty beside the client's backlog. A gateway that is short of cores refuses at its queue of checks, and states no wait for what it accepts.
So, by our reading, the client does not take the network for full, and backs each transfer off alone where it should resend on credit. The stated wait should count the checks.

**Other figures,** one run each, with IFMA on a machine whose other cores were full.

- Four validators at 200,000/s took 7.4 µs a transfer before and 7.0 after, which were 2.0 and 2.2 batched signatures as timed in each run. Signatures were a third of that, and no other function over 5%.
- On 8 cores, before these changes, TigerBeetle `52ad553` with three replicas committed 222,000/s, and four validators 140,000/s. With 50 ms blocks at 30,000/s their p99s were 71 and 74 ms.
