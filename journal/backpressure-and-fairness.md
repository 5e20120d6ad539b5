# What a gateway takes in, and from whom

[One fair queue](fair-queue.md) has since replaced these shares. The problems and the tests still stand.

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

**Among riders.** At first their half went to whoever asked when a place was free. That is a lottery with a
ticket for each try, and four back ends with two million fares to settle held nearly all the tickets. On 16
machines, 11% of a fifth client's fares expired unordered. The options, all but the last on paper:

| | |
|---|---|
| Earliest expiry first | The sender chooses its expiry, so everyone would choose the shortest |
| Longest waiting first | A client's tries go to different gateways, and none sees how long it has waited |
| A share for each rider | Each has one transfer, so that is the same lottery |
| **A share for each caller** | Equal parts by address, and within an address by connection |

A one-box test was written first, from the promise alone: four bulk clients keep 30 s of work waiting while a
till sends 40 fares that live 10 s. Before the shares, 22 of the 40 expired. With them it passed, and then failed
about one run in five. Four copies at once, on four cores each, made it fail every time, and showed two faults:

| Four runs at once | Fares that expired, of 40 | Blocks' worth in the queue |
|---|---|---|
| Shares alone | 4, 23, 26, 26 | 12 |
| An address that holds too much leaves its other connections a quarter share, not none | 0, 0, 5, 14 | 14 |
| And a gateway takes the queue in steps | 0, 0, 0, 0 | 3 |

The second fault was older than the shares. "Whatever other lanes leave" is the whole queue at every gateway
until their batches arrive, and a fare that does get in then waits behind all of it. I first guessed that
cutting full batches sooner would show the others in time. It is in the middle row, and did nothing: the flood
came in requests of a thousand. Now only an equal part may be unseen, taken to mean under 100 ms old. That also
evened out the bulk clients, one of which used to get up to 97% of all that was ordered.

One caller's refused transfers still take their chances among themselves. The client could send its oldest
first, but after an outage as long as their lives those have expired anyway. That was too quick a dismissal: after a
shorter outage they have not, and a later fault run (seed 9966) lost four fares that newer ones had overtaken.
The Rust client now [sends its oldest first](client-retries.md#earlier-who-gets-a-place-after-an-outage).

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
