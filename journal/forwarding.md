# Forwarding

**Problem.** A lane carries at most 9,600 transfers a second among 100 validators, because its gateway sends each to 99 peers. Clients that knew five gateways got 32,000/s of
90,000. And with lanes only for validators, a follower has no way to submit at all.

**Choice.** A gateway hands the excess to other validators, as if it were their client, and learns the result by watching their lanes. There are no answers, so there is nothing
for a liar to falsify, and the receiver needs no new machine. [docs/lanes.md](../docs/design/lanes.md#forwarding) has the rules.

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

## A broken promise, and its three causes

**Problem.** `faults --seed 11019 --validators 10 --k 1 --rate 5000 --seconds 60 --liars 2 --lie bury` starved fares in about half of its runs on 8 cores. We suspected the patience of
350 ms, and had each gateway count what became of its transfers in every block. These are the totals of the honest nodes, in thousands, for runs that ordered about 303.

| | Forwarded | Taken back | Copies named: forwarded or retried | Copies named: clients' own | Budget while draining | P6 |
|---|---|---|---|---|---|---|
| As it was, two runs | 241; 204 | 187; 163 | 49; 56 | 7; 10 | About 3,300 | Broken; kept |
| Reviews in place of patience | 226 | 143 | 34 | 21 | About 3,800 | Broken |
| And junk paced by the budget, two runs | 178; 121 | 83; 79 | 18; 18 | 16; 11 | 5,000 to 9,000 | Kept; kept |

1. **Retries made copies,** as suspected: two thirds of what went to *honest* validators was taken back, and then written twice. But mending that alone did not keep the promise.
2. **Junk kept its pace as the budget fell.** An honest lane slows to five equal parts, but a liar's was still checked at a whole window, 48,000 in an interval. Checks took 2.3 to 3.1 of
   the honest nodes' cores, so execution was slow, so the budget fell, which slowed only the honest. Now every lane is checked at the honest pace, and checks took 1.1 cores.
   A budget of about 6,000 is right here: eleven nodes that all burn 25 µs a transfer on 8 cores could execute 9,000 in a block if they did nothing else.
3. **Long batches took more than an equal part.** Blocks kept falling short of the budget by 1,024 or 2,048. A cut gave each lane its first batch before any had a second, and a liar's was
   1,024 long when the equal part was 400. Putting such a batch last would starve an honest lane whose batches were written before the budget fell. So a part of its length
   counts in advance, and that part goes round with the height.

**Retries are now clocked by blocks.** One review for each committed block replaces two rules and the constant. A stall makes no retries, and the receiver drops what the forwarder has given up.
A forwarder also leaves with one validator no more than a lane could spare. Refusals or receipts from the receiver were not tried: a liar would send false ones, so the lane has to be watched anyway.

**The promise still broke in 3 runs of 10,** by 632 to 929 fares, where it had broken by up to 17,203. Other work had overloaded the rest of the machine, and these were three of the four runs in
which the 8 cores ordered under 70,000 transfers between seconds 44 and 56. That is enough only if the backlog drains almost exactly oldest first. In two of three failures that we traced with an earlier
build, the starved fares were waiting at the *liars'* gateways, which forward slowly, and their client did not take them elsewhere in time. In the third the cores could not carry the load.

## Holding forwarders to the offer

**Problem.** All forwarders were one caller, and so had half of every lane whenever they asked. Liars took it with copies, and a gateway's own clients needed more than the other half.

**Choice.** A validator has a lane of its own, so as a guest it needs no turns. Its transfers wait apart, and are written only into room that was offered. Each figure is one run's p99, in ms,
with 3 liars of 10 that cast no votes, 2,000/s in blocks of 2,000, 20 ms round trips and `--honest-gateways`.

| Lie | Before | After |
|---|---|---|
| None | 613 | 632 |
| `forward-flood` | 991 | 605 |
| `junk-flood` | | 637 |
| `forward-flood,junk-flood` | 1,165 | 967; 970 |

The two together still win, and we have not found why. Blocks are then full, and guests may fill the lanes' head start, but that accounts for only 125 ms.

Strict priority for clients was the first try. The simulation then found four ways for a light client to wait over three blocks:

| What happened | Remedy |
|---|---|
| A flood reached the receiver just after its offer, and the light client's forwarded fare never had a turn. About one seed in ten of `flood-onset.ron` | An offer is kept: the room stays lent until guests use it |
| Several forwarders took up the same offer. One seed in 60 | A validator keeps short flows for its own lane. Forwarding only just after each batch did not help, since the lane was full |
| A restarted validator had no lane, and in an overload no spare room either (seed 8810023) | Guests together always have 1/n of an equal part |
| A follower's fare waited at the receiver behind that follower's own backlog, which expired sooner (seed 8820098) | Forwarded transfers keep the forwarder's order |

Seed 8810024 failed once too, at 3.0 blocks, though no gateway had held a light client's fare for more than 1.5. It passed after the third remedy, and we did not find the cause.

## On 16 machines

Sixteen validators of 8 cores in five sites, with their delays, before the last remedy above. Each figure is one run.

**One gateway, as a model of T17.** With a window of 4,687 and blocks of 15,000, one gateway took 18,000/s and blocks were 60% full. The p99 was 670 to 702 ms on the five load machines,
and the audits were clean. It forwarded 176,000 of 359,000 transfers, and took none back.

**T6 is still missed.** A light client waits for its lane's head start, an interval, and a commit that full cores delay. We tried shortening the first and the last.

| | Light client's p99, ms | Committed a second | Longest commit gap, ms |
|---|---|---|---|
| As it is, two runs | 1,190; 1,374 | 165,000; 166,000 | 683; 888 |
| A head start of 0.1 intervals | 1,106 | 162,000 | 653 |
| Budgets 7% lower | 1,284 | 157,000 | 551 |
| Both | 1,060 | 157,000 | 605 |

Neither was kept. These runs cannot be audited, since the light client's load and the bulk loads spend from the same accounts and each audit finds the other's transfers.
The old lanes were not run on these machines, so the figures cannot be set against [the earlier ones](lanes.md#the-race-on-16-machines).

**T7 is not shown to be met.** Without junk the p99 at 60,000/s was 641 to 664 ms. Junk from the honest clients' own addresses puts those in debt, so we tried two ways to keep honest checks from
waiting behind forgeries. The records of only three of the five load machines were kept.

| Beside 120,000/s of junk | p99 on each, ms | Mean wait for the gateway's check, ms |
|---|---|---|
| Forged, unfunded, replayed and expiring | 676, 700, 1,294 | 2.0, where it is 1.2 without junk |
| The same, with each debtor's request checked at once on a core of its own | 693, 695, 712 | 3.3 |
| The same, with no debts | 692, 697, 1,318 | 2.3 |
| All six kinds, with races through 16 gateways | 723, 734, 734 | |

So the gateway's checks are not the cause, and neither try was kept. In most runs a few honest transfers waited 1.4 to 2.6 s, though none was forwarded or queued again. That is not explained.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Forwarding

One link of 1 Gbit/s can send about 11,000 transfers a second to 99 peers, so one lane cannot serve a large client. A
gateway hands what its lane cannot send by its next frame to other validators. A follower has no lane and hands over
everything, as does a validator whose lane is closed or waiting after a start.

- **Each frame offers room.** That is what is left of the validator's own equal part, so in an overload there is none
  and validators forward nothing. A full lane still offers a node that has no lane the few transfers that would soon
  have their turns, however many others have queued there. Whatever it offers, a forwarder leaves with it no more than
  an empty lane would have spare.
- **A validator gets little but the spare room that was offered.** It has a lane of its own, so its transfers wait in a
  queue apart from the receiver's clients. They cannot take the lane much past its equal part, which even a full block
  takes. In a full lane all validators together have 1/n of that part, which is for those whose own lanes are not open.
  Followers have no lanes, and together are one more caller among the clients, though spare room that was offered is
  kept for them too. The receiver checks what it is handed, keeps the forwarder's order, does not forward it again, and
  answers nothing.
- **A forwarder's light clients have their own turns.** It marks the transfers of flows that one turn emptied, and the
  receiver queues those apart from that forwarder's backlog.
- **Copies leave room for others.** If a block refuses over a third of what one validator forwarded to a lane, that
  validator is a *copier* there for 16 blocks. Copiers together hold only as much of the spare room as they leave free,
  plus what the last block ordered for them. They are not shut out, since a lying lane can make copies of anyone's
  transfers.
- **A validator forwards its backlog,** and keeps for its own lane any client whose transfers fit in one turn. Several
  forwarders can take up the same offer, so its own lane is surer.
- **There is one review for each block,** half an interval after the block's time, or when it commits if that is later.
  The forwarder takes back what it handed over before that time and is not ready in the receiver's lane, or lies deeper
  than a full block would reach. It also takes back what was ready at the last review, and has missed a block since. The
  receiver drops what it has not written by then. So a validator that drops or buries a transfer costs it one block, and
  while the chain stalls nothing is sent twice.
- **While blocks are behind most lanes, reviews are too.** If most lanes still hold a batch that arrived over half an
  interval before the block's time, only what was handed over half an interval before those batches is taken back. A
  copy would wait as long elsewhere, and on full cores would take the time that the backlog needs.
- **The forwarder tries first the validators that have failed it least,** and gives nothing to the f that have failed it
  most.
