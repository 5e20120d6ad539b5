# A certificate stands in for the round

**Problem.** A gateway sent no certificate before [a round of questions](round-beside-the-batch.md) had confirmed the request. Among 100 those rounds are 250 ms apart, and with a third down each waits for the slowest
honest machine. Whole blocks hid most of that. A trial of slices did not: with the timers of 100 its p99 was 275 ms, and 160 once this and the promises were mended.

## What confirms a request

| Option | Verdict |
|---|---|
| Rounds as often as for reads | 198,000 messages a second among 100, and each still waits for the slowest machine |
| Any certificate of the request | Wrong. A node that wakes with a stopped clock reads old blocks, and one may hold a row that another gateway carried. It would then give its stale refusal of the other rows |
| **All of its certificates, or one from the gateway's own lane** | **Built** |
| Any own batch confirms every request that began before it was signed | It would cover declines and reads too. A follower or an idle gateway has no such batch, so the round stays, and this is only a second mechanism. Not built |

The own lane counts only if it was open when the request began. Before that, a batch from before a restart may hold the same bytes. The trial had missed this.
It also took the certificate's height as the bound whatever it was. That height is later than the request, so it could fail a request that the round would pass. Now such a certificate only leaves the round to decide.

A request that brings nothing new has no certificate to wait for. It joins the next round for reads, which comes within 100 ms among 100.
A request with a refusal and only forwarded rows, as at a follower, still waits for the slower round.

## Promises

With slices, votes reach a height up to 440 ms sooner, when a gateway may not have executed the block before. So it also goes by each validator's answer before its last, for as long as that one binds.

A promise of 1.5 intervals would hold up the first slice of a block by 190 ms, if the block two below had no slices. So it lasts one interval where the rules have slices, and an idle gateway then asks every 333 ms.
**We had meant to shorten it everywhere.** But a gateway of 0.3.0 counts on 1.5 intervals, and would then send transfers on while over k blocks behind. So it goes with the protocol version.
Across a raise, a gateway takes the short term as soon as it knows of the change, and a validator only once every gateway that could use its answer does.

No promise binds a committee's successors, so [none counts across a handover](bugs/bug-promises-across-a-handover.md).

## Each change's gain

In simulation, so with no cost for CPU: four validators 10 ms apart with the gaps between rounds of 100, whole blocks, 640 fares and 160 overdrafts sent singly, one seed. In the second case one validator is down, and
another's answers take 150 ms longer. Times are the mean, the p10 and the p99, in ms.

| | Fares, calm | Fares, slow answers | Declines, calm | Declines, slow answers |
|---|---|---|---|---|
| Before | 302, 116, 539 | 362, 256, 541 | 138, 40, 259 | 287, 188, 409 |
| Certificates confirm | 293, 95, 537 | **295, 98**, 542 | 137, 40, 259 | 287, 190, 410 |
| Declines hurry | 295, 105, 536 | 326, 208, 542 | **62, 22, 112** | **211, 174, 261** |
| The earlier answer | 302, 116, 539 | 362, 256, 541 | 138, 40, 259 | 287, 188, 409 |
| All | 294, 96, 536 | 296, 100, 541 | 62, 22, 112 | 212, 174, 261 |

So a fare now waits as long beside the slow validator as in calm. With whole blocks the p99 does not move, since it is the wait for the next block. The earlier answer gains nothing here, even with 490 ms to execute a block.
The fares gain from hurried declines only because they share those rounds.

The same with slices, before their frames were timed, and with 800 fares. In the third case the gateway takes 250 ms to execute a block. In the fourth, 100 fares come 617 ms apart. Times are the mean and the p99.

| | Calm | Slow answers | Slow execution | Sparse |
|---|---|---|---|---|
| Before | 172, 284 | 294, 435 | 173, 290 | 174, 296 |
| Certificates confirm | 142, 284 | 148, 435 | 143, 291 | 165, 286 |
| And promises are short | 136, **209** | 139, **215** | 138, 246 | 149, **217** |
| And the earlier answer counts | 136, 209 | 139, 215 | 135, **210** | 149, 217 |

**Tests.** `simulate/tests/confirmations.rs`. Each fails without its change, and the one with a stopped clock fails if any lane counts.
