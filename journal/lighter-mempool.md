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

**Not built: several tasks, by sender.** What is pending divides by sender, but the fair queue and the lane do not. The tables would have to move to the shards, and one task keep only runs of slots in the queue. That is the next step.
