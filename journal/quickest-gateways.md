# The Rust client keeps to its quickest gateways

**The problem.** The client took all sound gateways in turn. Among five sites, four requests in five crossed 10 to 30 ms of round trip for nothing, and a slow machine got as many as a fast one.
And a liar could add 200 ms to every wait, since [only a longer delay made a request late](lying-gateways.md).

## What to measure

| Option | Verdict |
|---|---|
| The time to the first answer | That waits up to 280 ms for [a quorum's word](round-beside-the-batch.md), and a liar can answer at once. Rejected on paper |
| A ping, or the gateway's word for how long it took | Shows distance but not a slow machine, and would send most to a near liar. Rejected on paper |
| The mean wait | Waits vary by 500 ms with the moment of sending, and the differences are 5. Rejected on paper |
| **How long after a block's first certificate a gateway's come, and by how much a request missed a block** | Chosen. One request gives the first to a millisecond, and no gateway can seem quicker than it is |

The quickest fifth are in use, or as many as keep each to its lane's equal part of the floor in genesis. Each of the others waits between its requests, in proportion to how much slower it is.
A delay of 100 ms costs as much as a spoiled request. Retries, look-ups and a full network still use all gateways.

## In a model

`crates/client/tests/scripted/sites.rs` has one client with 500 requests a second, and 100 gateways in five sites. A commit takes 70 to 80 ms, and up to 130 on one machine in eleven.
In the rows with liars, a third turn after 3 s, and the 27 s from 3 s later are judged. One seed each. The p99, in ms:

| | All in turn | Lag alone | Lag, and turns lost for each miss | **Lag, and the longest miss** | The same, a third in use |
|---|---|---|---|---|---|
| Calm, by the client's site | 601 to 609 | 588 to 590 | 588 to 591 | 587 to 590 | 591 to 596 |
| Liars hold 70 ms each way | 728 | 591 | 591 | 592 | 598 |
| 70 ms, only on the way in | 665 | 648 | 627 | 592 | 598 |
| The same, and they are the nearest 33 | 650 | 656 | 649 | 605 | 608 |
| 30 ms each way | 645 | 591 | 592 | 591 | 597 |
| 70 ms each way, one request in four | 673 | 591 | 590 | 591 | 598 |
| Dead, paused or dropping all | 610 to 612 | 590 | 590 | 590 to 591 | 596 to 598 |

A miss was first charged in turns, like a spoiled request. But honest gateways miss by a few milliseconds all the time, so turns had to be skipped to keep enough in use, which forgave the liars too.
A margin of 10 or 20 ms on misses, or twice the memory, changed nothing in calm. Twice the turns for a delay gained 1 to 2 ms, and was not worth a constant.

**Silence.** While no block is made, nothing overtakes a request, so paused gateways kept their share through the gap that their leader caused. Now a gateway is passed over while it has acknowledged nothing for
350 ms more than is usual. With a gap of 1.5 s, the fares that waited over 1 s came to 472 ms of traffic with no gateway failing, 724 with a third paused, and 560 with this rule.

**Costs.** If the 20 nearest all fall silent at once, few requests are left to overtake theirs, and the worst wait at the onset is 1.6 s where it was 1.2.
A client that offers the whole floor by itself must use every gateway, so liars can still delay it. One that pays less than twice a block has nothing to compare, and goes round as before.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Slow and lying gateways

List every node. The client compares them with one another, and never gives up on more than half.

- New transfers go to the nodes whose certificates come soonest, which are usually the nearest: a fifth of them, at least
  four, and enough that none gets more than its equal part of the floor. A node that is 10 ms slower gets one request in
  about 25 rounds. Retries go to all, and so does everything in a full network.
- A request is **late** once one that left 100 ms after it has been certified for 100 ms: a fifth of a block interval
  each. Its transfers then go to a node that has worked, and its own node is passed over for 256 rounds. So is a node
  that refuses what another then takes.
- Each node says how long its queue is. The client allows twice the median on top, and passes over a node whose queue is
  far longer. At half of a transfer's life, or with four intervals left, it goes to another node in any case. In a full
  network a node is used again as soon as it brings any certificate.
- If nothing is certified for 2.5 intervals, one transfer goes to 2, then 5, 14 and 41 nodes in all, but at that pace
  only to f + 1. So a first payment is certified within 4 s though the first 33 of 100 nodes lie.

A lying gateway can therefore add 200 ms to a wait if the client pays too seldom to compare, or so much that it needs every node. In a full network it can hold chosen transfers for half of
their life. A new client can lose 3 s more to the first liars that it tries.
