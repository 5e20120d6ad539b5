# The client: retries and certainty

**The problem.** A third of the nodes may be dead, paused or lying, and the p99 must still recover. So
the client has to send a transfer again before it knows that the first try failed. Sending is safe,
since the same bytes are ordered once. But doing it when the whole chain is slow doubles the load at the
worst moment, and a wrong "not paid" makes someone pay twice.

## When to try another node

| Option | Verdict |
|---|---|
| A timer on each request | Every request fires it in a stall, again and again. Rejected on paper. |
| A fixed share of traffic for second copies | Too little when a third of the nodes die, and wasted in a stall. Rejected on paper. |
| Compare requests with one another | Chosen. |

A request is given up on after 2.5 block intervals only if one that left *later* has been certified, or
has at least been answered while this one heard nothing. In a stall nothing overtakes anything. A lone
payment has nothing to be compared with, so one request in each 2.5 intervals is sent again on suspicion
alone. A test halts a scripted chain under 100 requests and holds the client to that count.

A node at fault is shunned, but never more than a third for being slow: past that, it is the chain. It
comes back by a trial with one transfer, and at most one transfer in 256 is staked so. Letting it back
in on a timer would, on paper, put about 4% of transfers behind a dead node, which is the whole p99.

Measured once, with four validators at 5,000 a second and one paused from second 10 to second 28, on 32
cores shared with other work (load average over 200, so the figures are poor):

| Sent in seconds | 6-8 | 10-12 | 12-14 | 14-24 |
|---|---|---|---|---|
| p99, ms | 845 | 2,211 | 830 | 712-757 |

All 199,728 transfers were certified. Seconds with no fault had p99s of up to 1,981 ms in the same run.

## Who gets a place after an outage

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

## One task, not one for each transfer or request

Retries from a task for each request would go out as thousands of tiny requests. So one task holds every
transfer in a map, and a 20 ms tick gathers what is due. Requests have tasks of their own, which hash the
proofs. The first answer to name a block checks its BLS signature, and the rest wait for that one.

With everything but that check on one thread, against one validator on the same crowded machine, six
runs of 72,000 transfers in requests of 180 or 800 cost that thread 1.7 to 5.2 µs a transfer. A profile of
two of them put about 0.2 µs in the one task's own functions. That suggests one or two cores for 400,000
a second. The rate itself was not reached in these runs.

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

## Python

The same rules of certainty, with simpler pacing: each request has a timer that grows by half every time,
and a bad node is passed over for 10 s. `py-arkworks-bls12381` was taken because it hashes to G1 under a
tag of our choosing, and it agreed with the engine's signatures at the first try. No other was tried.
