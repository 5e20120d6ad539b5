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

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Limits

Connections, open requests, bodies, waiting requests, reads and unsent answers are each bounded, and one address can
hold at most half of any. A request with a credential is charged to its name, and not to its address. The figures are in `crates/node/src/limits/rpc.rs`. They shrink on a machine with
little memory or few open files. A request's head may be 16 KB long, and its answer must
have been read 300 s after it.

At a bound, the node closes a connection to make room. That says nothing of its requests: ask again.

- It closes one of a credential, or of the anonymous callers, if they hold twice as much for their weight as the caller would.
  Or else one of an address that holds twice as much as the caller's would, or such a connection of the caller's own.
- If each holds just one, the oldest goes: a connection at once, a read after a second, and a download once it has stood
  still for 20 s.
- Among addresses with a few connections each, the one that has been idle longest goes, once it has been idle for 2 s.
  Until then, [tills behind one router close one another](bugs/bug-tills-behind-a-router-close-one-another.md).
- Connections on which a new transfer was lately accepted go last, up to half of the bound.
- If none has to go, the request is `overloaded`, with a hint. A new connection is closed at once only while they come
  faster than the node can serve them.

Time is shared as well. Addresses take turns at the cores, at reads of the disk and at searches for expired transfers,
and so do an address's connections. Each new transfer earns its connection a millisecond, in a queue apart from callers
that do not pay. While a client's answers back up, its requests are read only as it takes them, but their bodies at
once. Clients behind a proxy share one address, unless the operator lists it. If an
unlisted one names them in `X-Forwarded-For` or `Forwarded`, each of its connections counts as up to 32, which take
turns. Whoever has many addresses gets as many shares, and can slow clients that only read: keep a public node behind a
firewall that limits rates.

The answer to a `POST` is made as its client reads it, in JSON too. If the client's address leaves too many bytes
unread, the answer is broken off. That says nothing of the rows that it had not reached: ask again.

A gateway queues about two blocks' worth of its own part of the network. While blocks are full, a follower queues what a recent
block ordered for it, or twice what it passed on if its queue both overflowed and ran empty. That is at least an eighth of a validator's queue, and at most as much. A gateway shares both the room and the turns by
weight, and then equally: among anonymous addresses, among connections, and within a connection half to the hot senders (those that have
lately offered 8 or more transfers), in equal parts, and half to all the others together. Turns that one leaves, the
others may use, and a queue that is under half full takes anyone's transfers. So a till that keeps its own connection
gets through a back end's backlog.

An idle gateway takes a burst of up to two whole blocks, once it has executed enough to know its speed. Beyond two
blocks' worth of its own part, it takes a transfer only if that part, or spare room that recent blocks have shown it to
have, would carry it within half of its remaining life. So while others leave room, it takes more with each block. Send
what it refuses to another gateway.

Within such a share the earliest expiry is served first, and a full share still takes transfers that expire earlier than
those in it. So send your oldest first. An accepted transfer is never dropped for another, but it waits while older ones
of its share keep coming. So that short-lived transfers cannot always go first, those that arrive with under 10 intervals
to live take turns with the rest, unless their sender is hot. If a sender can no longer pay all that was accepted, its
earliest expiries are paid. If another connection submitted the same bytes first, they wait in both shares.

Forgeries, transfers that are spread and then not ordered, and those that a private node refuses after checking their
signatures, put their credential or address in debt until its fees or time have paid that off. A debtor's turns are half as long, and
its transfers are checked and batched apart. A sender that wastes more than it gets ordered may have only a few
transfers under way, and the rest are `sender_throttled`. Wasted taps and declines throttle only what the same two accounts
sign together, and one ordered transfer pays the debt for each, unless their fees were spent elsewhere. A card's pending taps and transfers count against its next tap.

| `limit` of a submission | |
|---|---|
| `intake` | Too many submissions from its address wait to be taken in |
| `queue_share` | Its share of the queue for blocks is full |
| `signature_checks` | Its share of the queue for signature checks is full |
| `execution_lag` | The node has executed too little of what is ordered |

### When a transfer does not get through

The gateway, the leader and the client each take part. These are the main mechanisms, and
Threats has the rest.

**Overload.** The lanes together hold little more than one block. The backlog waits in the gateways' fair queues, about
two blocks deep (`Backlog::has_room`), and beyond that in the clients. A fair queue is a weighted deficit round robin (`core/fair_queue.rs`) over
**flows**, with these shares. Within a flow the earliest expiry goes first, and the client resends its
oldest first (`client/submitter/queue.rs`). While its windows are full, new fares give their turns to older ones. So a backlog drains in order, and a client that sends little does not wait
behind it, but for the known issues.

**Resubmission.** A block can refuse a transfer that its cut names, a batch can expire, and a validator can fail to
carry what it was forwarded. Only the gateway's mempool sends it again: it is parked, judged after each block, and
queued once it can be paid. A client whose request is overtaken by later ones asks a second gateway
(`client/submitter/overtaking.rs`), and avoids the first (`client/submitter/gateways.rs`), as it does one that is only slower than others (`delays.rs`). That is safe, since the same
bytes are ordered at most once.

**Waste** is work for a transfer that pays no fee. No block holds any, but it takes its lane's part of a cut. So a
**source**, which is a credential's name or else an address, may hold only part of its gateway's lane (`core/mempool/lane.rs`). One that brings forgeries or
overspends has shorter turns, and a sender that overspends is throttled (`core/mempool/waste.rs`).

### What one client can cost

Clients are served on threads of their own, so no request is ever ahead of a vote. Two things share out the rest, each
by weight, then by source and by connection (`core/caller.rs`).

- **A quota** (`node/rpc/quota`) bounds what is held: connections, open requests, bodies and unsent answers. At a bound,
  the connection that holds most is closed.
- **Turns** (`node/turns.rs`) share what is waited for, in the same fair queue as transfers: the cores, reads of the disk, and searches. A connection and all
  its requests are one task, which runs in turns of a millisecond (`node/rpc/http/connection.rs`). Accepted transfers
  earn longer ones, in a queue of their own (`allowance.rs` beside it). A read or a search runs as its own task, because
  a request may be paused for seconds and must not hold a turn meanwhile. If that task needs a second turn, it does not
  queue behind its client's other requests.

### What one peer can cost

Nothing is shared among peers on a first-come basis. Each has its own part, charged on arrival.

| Of | One validator's part, among n | In |
|---|---|---|
| Batches kept | Two **windows** of 480,000 / n transfers, in 12,800 / n batches, until they are committed or expire | `core/lanes/log.rs` |
| Signature checks | An equal part, and whatever the others leave | `core/lanes/checking.rs` |
| A full block | An equal part, and whatever the others leave of what a quorum can execute | `core/lanes/cut.rs` |
| Repair | One request to answer at a time, and 1.1 windows served in each interval | `core/lanes/repair.rs` |
| Disk written ahead of a block | 128 / n MB that no block has used | `node/store/staging.rs` |
| Receiving frames, repairs and forwarded transfers | Four windows in each interval. Beyond that it is disconnected for 5 s | `node/p2p/inbound.rs` |
| Receiving anything else | 100 / n MB a second, after a burst of 16 MB. Beyond that it is disconnected for 5 s | `node/p2p/inbound.rs` |
| Answers to its requests | 200 / n MB a second | `node/sync/serve.rs` |
| Votes and certificates that wait for the engine | 64 on each channel | `node/p2p/inbound.rs` |
| What waits for its socket | 800 / n MB, from 16 to 64 MB, of which answers may take half | `node/p2p/unsent.rs` |

The log is bounded too: each statement writes a line a second at most, after a burst of 200 (`node/process/logs.rs`). So
are handshakes, which anyone can begin: the 1,025th displaces the oldest of the subnet that has most
(`node/process/handshakes.rs`).
