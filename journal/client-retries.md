# The client: retries and certainty

**The problem.** A third of the nodes may be dead, paused or lying, and the p99 must still recover. So
the client has to send a transfer again before it knows that the first try failed. Sending is safe,
since the same bytes are ordered once. But doing it when the whole chain is slow doubles the load at the
worst moment, and a wrong "not paid" makes someone pay twice.

## When to try another node

This section is history: [lying-gateways.md](lying-gateways.md) has the rules that replaced it.

| Option | Verdict |
|---|---|
| A timer on each request | Every request fires it in a stall, again and again. Rejected on paper. |
| A fixed share of traffic for second copies | Too little when a third of the nodes die, and wasted in a stall. Rejected on paper. |
| Compare requests with one another | Chosen. |

A request is given up on after 2.5 block intervals only if one that left *later* has been certified, or
has at least been answered while this one heard nothing. In a stall nothing overtakes anything. A lone
payment has nothing to be compared with, so one request in each 2.5 intervals is sent again on suspicion
alone. A test halts a scripted chain under 100 requests and holds the client to that count.

A fault opens a node's circuit breaker, and it is avoided, but never more than a third for being slow: past that, it is the chain. It
comes back by a trial with one transfer, and at most one transfer in 256 is risked so. Letting it back
in on a timer would, on paper, put about 4% of transfers behind a dead node, which is the whole p99.

The pause before a trial used to double with every failed request. But when every node fails, as at a
network's start, requests still go to them, so a node that was not ready for under a second could earn 8 s. In one
simulated overload of 1,008 a client thus used three gateways of four, and got 0.77 of its share. We first
suspected the gateways' fair queue, but 26 of 29 other seeds with that plan gave 1.00, and a trace of the
requests showed one node getting none. Now a fault lengthens the pause only by the time since the last
fault, and at most doubles it. A node that fails each trial gets the same pauses as before.

Measured once, with four validators at 5,000 a second and one paused from second 10 to second 28, on 32
cores shared with other work (load average over 200, so the figures are poor):

| Sent in seconds | 6-8 | 10-12 | 12-14 | 14-24 |
|---|---|---|---|---|
| p99, ms | 845 | 2,211 | 830 | 712-757 |

All 199,728 transfers were certified. Seconds with no fault had p99s of up to 1,981 ms in the same run.

### An avoided node may be the only one that takes a transfer

A Python test failed on a crowded machine: beside four nodes that refuse and one that certifies, `deliver` ended as unknown after 120 s. Holding one answer of the fifth for 0.6 s
repeated that. It was late, so it sat out 1,024 turns, and a lone transfer that backs off takes about one turn a second. Trials go only with new transfers. So the next transfer never reached it.
More than f of the listed nodes must refuse for this to matter, which a short list and a lagging node can bring about.

Look-ups already made a detour to the avoided nodes. A retry now does too, once after each round of the others, and only while none of those is delivering.
Without that last condition, one fare expired in `a_backlog_is_paid_though_f_nodes_are_slow_or_lie`, on a link of 0.1 Mbit/s among 31 nodes.

### Under overload, being overtaken shows nothing

A gateway serves light flows first, and each flow by expiry. So an honest one can hold an accepted transfer for as long as the
whole backlog lasts, while it certifies later requests. Hedging those would waste blocks and open every breaker.

| Option | Verdict |
|---|---|
| Do not hedge while nodes say `overloaded` | Queues are deep for seconds before the first refusal. Rejected on paper. |
| Scale patience by the median wait | Misses a flow that floods but is a minority of the traffic. Rejected on paper. |
| Never hedge a node that brings certificates | A node that censors some senders would never be left. Rejected on paper. |
| Compare the node with the others | Chosen. |

A node that has lately brought certificates is given twice the wait that more than a third of such nodes show, which liars
alone cannot raise. The wait counts from when the backlog held nothing older. A node that brings none is judged as above.
In the model of `tests/scripted/model.rs`, with fair gateways, no transfer of 324,000 was ordered twice. With two censors among seven real validators
at 10,000/s, the victim's p99 was 2,093 ms before and 2,145 ms after, and its worst wait 2,933 and 2,483 ms (one run each).

### The first request of an overload

In seed 100419 one bulk client got 0.80 of its share. Two idle nodes had each accepted 96 of its transfers, six blocks' worth
of its share there. Nothing in the backlog was older, so their wait counted from the start, while that of its other requests did not.
Both were hedged, which opened two breakers, and the copies put the address in debt at the gateways.

| Option | Share | Verdict |
|---|---|---|
| Do not shorten a debtor's turns | 0.92 | Run only to confirm the cause. It would drop a defence. |
| Give twice the others' wait since sending | 1.00 | A censor behind a backlog costs 21.2 s in place of 11.6 s. |
| Give that wait and a little more, four ways | 0.91-1.00 | The censor costs 13.7-17.6 s, and transfers that are only queued are hedged. |
| Give that wait and a hedge delay, but only while the request itself gets certificates | 1.00 | Chosen. |

### A node that claims to have the answer

A liar that answered `duplicate`, and then ended the look-up unanswered, was never blamed: 237 transfers in 1,000 took over 2.5 s
in the model. Blaming it when the look-up ends left 70. Such a look-up is now also hedged after one hedge delay and not two, which
brings it within the test's 25.

## How soon an expiry is known

In 4 of 5,000 seeds, all with a follower and 2 s blocks, a client had no outcome 10 s after a transfer expired. It first slept out
the backoff of its last refusal, up to 8 s. Then it asked the follower, whose absence is unsigned, and slept as long again. Now a
backoff ends at the expiry and starts again from its shortest, and a follower's answer sends the client to another node at once.

## How a backlog drains

**The problem.** Offered 270,000/s for 12 s, the worst wait was 17 s, where first in, first out would give about 8 s. Every
refused transfer had its own timer, so places went by lot, and the oldest had backed off furthest.

Now, once more than a third of the nodes are overloaded or down, the refused wait in order of expiry with no timers. Until then a
refusal may be a liar's, and the transfer backs off and tries another node.

| Option | Verdict |
|---|---|
| Wait out the hint, then join the queue | If 4 tries in 10 succeed, the unluckiest of a million needs 28 tries, or 14 s. Rejected on paper. |
| One resend for each certificate, and no more | Refusals use them up, so the rate can only fall. Rejected on paper. |
| Two resends for each acceptance | Two refusals for each certificate, for as long as the backlog lasts. Rejected on paper, but kept for the restart after a probe. |
| **Each certificate pays for one *refused* resend** | Chosen. |

In the model, 27,000/s against 17,000/s for 12 s, where first in, first out gives 7.56 s:

| Gateways | Clients | Worst wait, s | Rows sent for each transfer |
|---|---|---|---|
| 5, fair | 1 | 7.58 | 2.7 |
| 17, fair | 4 | 7.67 | 1.8 |
| 85, fair | 5 | 8.44 | 1.6 |
| 5, first come, first served | 1 | 8.00 | 2.4 |
| 17, first come, first served | 4 | **12.53** | 2.0 |
| 85, first come, first served | 5 | **13.67** | 2.4 |

The last two rows are a limit of the design: a client that gets more certificates resends more, so only the gateway can
keep clients' shares equal. These figures are from before the backlog had two queues.

On four real validators on a crowded machine, one run each, with blocks capped so that first in, first out gives about 7.6 s:

| Offered for 12 s, capacity | Gateway | Client | Worst wait, s: riders | The service |
|---|---|---|---|---|
| 27,000/s, 17,000/s | Old | Old | 10.1 | 9.4 |
| | Old | One queue | 8.2 | 8.1 |
| 270,000/s, 170,000/s | Old | Old | 12.3 | 1.9 |
| | Old | One queue | 10.6 | **9.6** |
| | Fair queue | Two queues | 8.1 | 5.9, with a p99 of 2.2 |
| | | Twice more, at load averages up to 140 | 13.3 and 9.4 | 9.7 and 7.6 |

In those two runs blocks were not full, and the load tool read its answers about 1 s late at p99. It was also late in the other runs
of this client at that rate, by 0.3 and 1.4 s. The client's one task does not explain it. In the model, at that
rate, in a build with little optimization, it used 0.26 s of CPU a second with 0.4 million transfers waiting, and 0.35 s with 1.2 million. A tick
took at most 5 ms. The one cost that follows the backlog is the doubling of its tables: the longest step was 54 ms, at half a million.
That leaves the crowded machine as the likely cause, which was not checked on a quiet one.

**A wrong guess** was that the gateway alone would protect a light flow. One refusal put the service behind a million riders.
A queue for each sender would give the oldest no more than any of thousands of others. So there are two, for riders and for hot
senders, and each may use half the budget. A hot sender's first seven waiting transfers still count as riders', and two
hot senders share a queue. The shorter queue goes first in a request: with riders always first, 775 of a light flow's 1,600 were late in the model.

### A hint speaks for one node

A liar among four that took one row of each request, and refused the rest with a long hint, was never avoided: 246 transfers in 1,000
took over 1 s. Now a refused transfer waits only for its own backoff, if the network is not full and another node has lately brought
certificates. Avoiding a node for any refusal was rejected on paper, since one unfunded rider would do it to an honest node.

### What each mechanism is worth

The machine is no smaller than the code that it replaced, so each part was switched off in turn, in the model. All were kept.

| Without | What happened |
|---|---|
| Paying certificates into the budget over a block interval | Worst wait 11.2 s with 85 gateways, where first in, first out gives 7.56 s |
| The second queue | 994 of a light flow's 1,600 were late |
| More patience while nodes' queues are long | Worst wait 9.2 s with 5 gateways, first come, first served |
| That patience falling slowly | Transfers were ordered twice with 85 gateways |
| Counting a wait from when the backlog held nothing older | No test failed, and it was taken out. Then two censors among seven, under overload, gave a worst wait of 23.1 s against 10.3 s. It is back, with a test. |
| Avoiding a node that refused a whole request | With two such liars among seven, some transfer waited over 2.6 s, even with their hints ignored. Opening the breaker instead passes, but would let unfunded payments count against honest nodes. |
| Leaving a node that is not ready at once | That case of the tests failed |
| Slow start; `Silent` as a fault of its own; the grace after being overtaken; failing over with no backoff | No model test failed. They are kept on paper, for cases that the model lacks: an outage at a high rate, over a third of the listed nodes silent, certificates that arrive unevenly after a stall, and the p99 as a node dies. |

### Earlier: who gets a place after an outage

**The problem.** In fault seed 9966 the chain stood still for 13 s, and four fares then expired while newer ones on the same
connection got through. A pause doubles with each refusal, so the oldest transfers tried least often. The seed alone did not
show it again, since that needs a slow drain. With `--burn-us 5 --init-arg=--block-transfers-max=11000` it did, every time.

| Option | In a scripted outage: how many of 8,000 were certified before the oldest 400 all were |
|---|---|
| As it was | Over 6,000, where the test gives up |
| One line for all, new transfers too | Not built: a hot sender that is being refused would hold up every rider behind it |
| For each transfer that a node *accepts*, one of the oldest goes at once | 4,300 to 5,000 |
| **For each that is *certified*** | **1,400 to 2,000** |

**A wrong guess** was that an acceptance shows room. Room comes all at once, as a block commits, and by the time that a node
has accepted something it is full again. A certificate arrives at the very moment. No transfer tries less often than before,
and hints are still followed. One with under four intervals to live is not called, or lasting overload would fill the queue
with transfers that expire in it.

In three pairs of those fault runs, side by side, P6 was broken by 1,408, 617 and 13,237 fares before, and by none after.
Six runs at once on 20 cores broke it either way, by 57,000 to 82,000: they carried 6,600 to 8,800/s before the outage,
and 3,300 to 5,400/s after it. [starved-cores.md](starved-cores.md) says why.

## One pure machine, not a task for each transfer or request

Retries from a task for each request would go out as thousands of tiny requests. So one task owns a
machine that holds every transfer, and a 20 ms tick gathers what is due. The machine has no clock or I/O, so its
pacing is tested in simulated time, and the simulation runs it. Requests have tasks of their own, which hash the
proofs. The first answer to name a block checks its BLS signature, and the rest wait for that one.

With everything but that check on one thread, against one validator on the same crowded machine, six
runs of 72,000 transfers in requests of 180 or 800 cost that thread 1.7 to 5.2 µs a transfer. A profile of
two of them put about 0.2 µs in the one task's own functions. That suggests one or two cores for 400,000
a second. The rate itself was not reached in these runs. Later, one client carried 400,000/s for 10 s to four validators, with a p99 of 845 ms.

## What counts as a no

One node's refusal proves nothing: a liar can refuse a transfer and order it too, and a test does just
that. So a transfer is refused only if its terms show it or f + 1 nodes call it forged, and it has
expired only on the signatures of f + 1 different validators. Signers are counted, not nodes, because a
liar can pass on an ally's statement. The price is that an unfunded payment has no certain outcome until
it expires. The command line therefore signs for 15 s, where the libraries sign for 30.

Refusals could be signed, which would drop the assumption that at most f of a client's *listed* nodes
lie. That would cost a validator a signature for junk, so they are not.

## Mistakes

- The first version treated a silent node as down, with no limit on how many could be. Rereading it
  showed that under overload three of four busy nodes could be shunned at once. A late answer now turns
  silence into slowness, to which the limit of a third applies.
- Giving up while a retry was in the air turned a transfer that every node had refused into a doubt,
  which the load tool could not report as refused. Such a retry now gets a moment to be answered.
- A long hint was believed once a transfer had been refused four times, on the thought that so many nodes could not
  all be lying. Only the last one has to be.
- Only a transfer on its first trip could show that a request was overtaken. What matters is that it has no other
  copy, which is also true of one that has only been refused.
- That rule left a client with no evidence at all once it had gone quiet: its stuck payments were hedged one at a time, 1.25 s apart. Under `bury` the last payment of a run waited
  5.35 s, and in the model eight took 10.2 s. Counting every certificate brought that to 2.5 s, but two censors under overload then cost 12.8 s, against about 10. So a copy's
  certificate counts only while no other node is delivering, which keeps both.

## Python

The same rules of certainty, with simpler pacing: each request has a timer that grows by half every time,
and a bad node is passed over for 10 s. Requests that find the network full share one pause, and then go in order of expiry. `py-arkworks-bls12381` was taken because it hashes to G1 under a
tag of our choosing, and it agreed with the engine's signatures at the first try. No other was tried.
