# What a gateway takes in, and from whom

**Problem.** Past capacity, every accepted transfer only lengthens everyone's wait. A gateway has to
refuse early and cheaply, yet no sender may be starved, and a lying gateway must not be able to
close the others.

**The queue.** The network's queue is two blocks of what this node can execute. A gateway may use
whatever other lanes leave, and always its equal part. A limit on the total alone lets one liar fill
it. A limit on the own lane alone wastes 99% of the queue when clients favour one gateway of 100.
Both were set aside on paper, and not run. Transfers awaiting a signature check count as queued.

**Shares.** While there is room, first come is first served. Once the queue is full, riders together
may still hold half of it, and hot senders (8 or more in flight) the other half in equal parts. Only
verified transfers count. A sender stays hot for 16 blocks, because a commit can empty its queue and
it would then be refused as one more rider. Many funded accounts can dilute either half: the ledger
has no notion of an owner to be fair to.

**Offering again.** A transfer not seen for three blocks is offered again, but under overload three
blocks is an ordinary wait, and a second copy would feed the overload. The lane is first in, first
out, so its length shows whether a transfer has left it. Those still inside get 16 blocks.

**Waiting is kept off the hot path.** Only transfers that the gateway carries are matched against
each block. A repeated submission, or a question about a transfer sent elsewhere, looks for itself
in the live ids after each block. Expiry and skipped blocks go the same way, so one function signs
absences, and always from stored history.

**Cost.** One validator, 1 million accounts, 40,000/s, `perf` for 5 s, two runs each, on a box with a
load average of 80-105, so only ratios within a run mean anything. Judging by the reserve took 0.15
and 0.18 of the time spent on signatures. It was done twice, before and after the signature, and
mostly waits for memory. Fetching a request's balances in one tight loop, and judging again only if
the reserve or the sender's debits have changed, brought it to 0.09 and 0.11. The two changes were
not measured apart. The gateway's own tables took another 0.09-0.11.

**Mistakes.** A transfer whose id was only pending here with other terms was called a `duplicate`.
The fault checker caught it when the pending one died with its node: the client had been told of a
transfer that was in no block. It now gets a retryable refusal. And the first bounds on waiting
requests were shared by all, so one client with no money could have held them all. Now an address
may hold only as much as it leaves free.
