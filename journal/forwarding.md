# Forwarding

**Problem.** A lane carries at most 9,600 transfers a second among 100 validators, because its gateway sends each to 99 peers. Clients that knew five gateways got 32,000/s of
90,000. And with lanes only for validators, a follower has no way to submit at all.

**Choice.** A gateway hands the excess to other validators, as if it were their client, and learns the result by watching their lanes. There are no answers, so there is nothing
for a liar to falsify, and the receiver needs no new machine. [docs/lanes.md](../docs/lanes.md#forwarding) has the rules.

It worked at once in a calm network. Under overload it failed in three ways, all found by the simulation's verdicts.

**1. A follower's light client waited 13 blocks** (seed 219). A follower sent at half of each lane's pace whatever room was shown, and the receiver refused what did not fit.
The fair share was a fifth, so 60% was dropped at random, and each drop cost the whole patience. Options: a window with AIMD at the forwarder, refusals sent back, or
credit. Credit is the least machinery, since frames already carry room and the receiver knows how many take turns. It now offers what would be served in 80 ms, and refuses
nothing in practice. Its special queue depth for forwarders went.

**2. Bulk clients lost their equal shares.** The least share in `flood-onset.ron`, of which 0.8 is owed:

| | Seeds that failed | Least share: worst, median |
|---|---|---|
| No forwarding by validators | 0 of 32 | 0.81, 0.96 |
| Room offered from the common allowance | 9 of 60 | 0.72, 0.91 |
| The same, with queues three blocks deep | 3 of 32 | 0.64, 0.91 |
| Room offered only from the lane's own part | 4 of 60 | 0.74, 0.92 |
| The same, with a smaller sending burst | 1 of 60 | 0.78, 0.92 |
| **And a patience of 350 ms, with no debt for copies** | 0 of 60 | 0.84, 0.96 |

We spent two rounds tuning the pace, on the guess that small flows ran dry. Counting showed the cause at once: of 665 forwarded transfers, 434 were taken back. With 60 ms round
trips they were not ready within 250 ms, so the gateway sent them again itself. Its own copy was then refused, and it put its own client's address in debt, which halved that
client's turns. A lying lane could do the same to anyone by copying. So copies are no longer charged to anybody. The price is that a client who sends only copies keeps its fair
turns: about 150 a block in a test where it had 11.

The first design had a patience of 150 ms. Three hops and three pauses between frames come to 175 ms on the full network's delays, so that was too short even there.

**3. A burst was handed to lanes that could not send it either,** since all lanes see the same allowance. Only 1,388 of 1,600 made the block. What waits only for the allowance
now stays where it is.

**4. On separate machines, a light client's p99 was 3.6 s under overload.** One validator had fallen behind the chain. Its own lane looked empty, so it alone offered room, was
handed every gateway's excess, and dropped it, because a node that is behind takes no submissions. Such a node now offers nothing, and the validators that have failed a
forwarder most get nothing from it. The p99 fell to 1.2 s. No simulated seed had shown this, since simulated nodes never lack CPU.

**Burying.** A receiver can make a transfer ready behind its own junk, where full blocks do not reach. Waiting for it to miss a block cost two. So it counts as carried only if
it lies within the lane's equal part.
