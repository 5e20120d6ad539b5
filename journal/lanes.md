# Lanes as numbered logs, and blocks that anyone can derive

**Problem.** On 100 separate machines at 90,000/s, 33 liars raised the p99 from 0.73 s to 6.0 s by scattering batches, and to 10.0 s with floods, under which the backlog grew.
With nobody lying, clients that knew five gateways got 32,000/s. The cause was the same in the first two. Batches were a pool of digests, so liars chose who had which, and a
voter learned what it lacked only from the proposal. And a leader chose what to name and what to leave out, so each abuse of that needed a rule of its own: waste budgets,
an allowance of omissions, batches that are "mostly refused", short digests, resending after three blocks, a ramp.

**Choice.** Take the discretion away. A lane is a numbered log, everyone tells everyone how far they have each lane, a leader names only a count for each, and the block is
derived from that. [docs/lanes.md](../docs/design/lanes.md) has the rules. Its nearest relatives are Prime's pre-ordering and Autobahn.

An event model of 100 validators had compared rules for the cut beforehand. At 90,000/s, with faster votes than ours, its p99s were:

| The leader takes | Calm, ms | 33 deny holding | The worst attack tried |
|---|---|---|---|
| What a quorum holds, with a limit on how fast a lane becomes ready | 600 | 637 | 727 |
| What a quorum holds | 600 | 637 | 798 |
| What all hold, or a quorum after 100 ms | 611 | 790 | 879 |
| Whatever it has itself | 585 | | The chain stalls |

## Where the code departs from that model's design, and why

| The design had | The code has | Because |
|---|---|---|
| A birth that is a height, and a life of eight blocks. A restarted gateway waits eight commits | A birth that is a block's time, and a life of eight intervals | By height, every launch and every restart of the whole network orders nothing for eight blocks. By time the first block after genesis or a long outage ends the wait, with no special case. It also stays true if blocks ever come less than an interval apart. The price: after a stall of 4 s, what the first block cannot take is sent again |
| Keys from the state at the batch's birth. An unknown sender fails the batch | Keys from any committed state. An unknown sender waits | Keys never change, so the verdict is the same everywhere, and no old states are kept |
| Batches asked for one by one, from many peers | A log with no gaps, and a run from one peer | A batch that does not yet link cannot be told from junk. A liar could fill a victim's two windows with such batches, each with another predecessor and so no proof of a fork, and shut the true version out |
| No timeouts in repair | A request is forgotten after 500 ms | The transport drops messages, and one lost request would retire an honest peer for good |
| The leader repairs what it lacks, and then sends its cut | It cuts only what it holds | Only scattered data is ever lacking. That now waits a block, and the honest lanes do not wait for it |
| Frames every 10 or 40 ms | The same, but only with news, and a heartbeat | An idle network would send 250,000 messages a second |
| A lane paced by the window | By five equal parts of the budget, if that is less | With a budget far below the largest block, 16 gateways flooded at once put 16 blocks in the lanes. A till then missed the two blocks that it is owed |

The ramp that the last row replaces had forced a burst test down from 1,600 to 100. That test is back at 1,600, because forwarding carries the burst. The flood at every gateway
now overshoots the allowance by 4%, where the ramp was exact.

| Sending burst | Light clients' worst wait in `flood-onset.ron`, in blocks: median, 90th percentile and worst of 60 seeds |
|---|---|
| The old lanes | 15 seeds over the limit of 3 |
| Two longest batches | 2.2, 2.6, 3.0 |
| Two, with others counted at their rate in the last block | 2.1, 2.6, 2.9 |
| **One** | 2.1, 2.3, 2.8 |
| One, with others counted so | 2.0, 2.2, 2.8 |

Counting the others at their last rate gained too little for another rule.

## What went wrong

- **Nodes never caught up with 50 ms blocks.** A recovering node used to keep its pool, and so had each new block at once. Now it fetches each, in two round trips, and was never
  level with the *latest* finalization. Five of the first 60 seeds failed. It is now current on reaching one that was the latest a second ago.
- **That fix gave a wrong answer.** In seed 280 a follower skipped to a snapshot, and left out blocks whose transfers had all expired by the *top*. It became current below the top,
  and called one of them unordered. The rule that had prevented this was an accident of the old condition. The live ids now record what was skipped, and no node is current
  before that has expired.
- **A node that was two blocks behind fetched snapshots for ever,** since each "reached the top" of a target that was already old (seed 45).
- **A slow node never derived anything.** Each new cut displaced the one whose parent it was still fetching. A cut is now taken up only once its parent is here.
- **A lying leader could wipe an honest lane.** It named a made-up batch there, and answered the request for headers with that batch's. Every node changed to the "named version"
  and dropped the true one. Headers must be signed, linked and unexpired before they count. The machine's own tests found it, and no seed had.

## The race on 16 machines

Sixteen validators of 8 cores in five sites, with their delays and 1 Gbit/s each, against b7ebfdc. Each figure is one run, on the same machines.
In calm the new lanes are no slower: [the figures](runs/figures-up-to-0.1.0.md#the-new-lanes-against-the-old) are of three runs each. At the limit of the CPU the new lanes are a little worse.

| | p99 at 182,000/s, ms | 270,000/s offered: committed a second | Worst wait, s | The light client's p99, ms |
|---|---|---|---|---|
| The old lanes | 980 | 187,000 | 5.8 | 954, 989 |
| The new, as first built | | 157,000 | 11.4 | 3,605 |
| A node that is behind [offers no room](forwarding.md) | | | | 1,247 |
| **It asks for no repair either, and small networks send fewer frames** | 1,185 | 184,000; 178,000 | 7.5; 7.2 | 1,044; 1,117 |
| Backlogged lanes also share the allowance equally (d6a6896, removed) | 1,320 | 174,000; 176,000 | 7.6; 7.6 | 1,712; 1,088 |

At 175,000/s the new lanes were the better, at 755 against 905 ms. So the highest rate is within about 4%, and **T6 is missed:** the light client's p99 is 4 to 12% over its second.

A node that was behind asked for batches that it could not take yet, threw them away and asked again, which kept it behind. Stopping that gave most of the gain.
The last row's guess was that a lane which took more than its part of the allowance missed the end of a full block, and held up its light client. Evening the lanes out
changed nothing, so that is not the cause. With full blocks the longest gap between commits is 750 ms, and a validator uses 2 to 3% more CPU than it did. We think that is what remains.

## Checking only a little past what is ready

**`hoard` kept every node checking junk.** A liar sent each node two windows that nobody else had, dated to expire at the next block, and then two more. That doubled the
CPU that its test allows. Batches that are far from ready are of no use yet, so checks now stop W / 2 beyond what is. That opened a hole of its own, which a reviewer found: an
unchecked false end to a repair answer kept an honest lane from becoming ready. So what came by repair is always checked.

## Attacked among 100

Each figure is one run. The machine has 32 cores, and other work shared it throughout. Every run's answers were checked, and none was wrong.

**One machine cannot carry 100 validators,** with the old lanes or the new, so these p99s measure a shortage of cores. They do show that frames cost more: 30 to 50% more CPU for each
transfer. The runs have 20 ms round trips, no burn and blocks of at most 2,048. "Idle" is of the whole machine, just before the run and during it.

| Calm | Lanes | p99, ms | Committed a second | Busiest node: cores | Idle, % |
|---|---|---|---|---|---|
| 100 validators, 2,000/s | Old | 3,485 | 1,896 | 0.20 | 81, 12 |
| | New | 15,647 | 1,406 | 0.22 | 80, 4 |
| 100 validators, 300/s | Old | 1,556 | 303 | 0.14 | 59, 11 |
| | New | 1,799 | 288 | 0.18 | 89, 13 |
| 40 validators, 2,000/s | Old | 661 | 2,018 | 0.24 | 63, 39 |
| | New | 660 | 2,016 | 0.36 | 81, 36 |

So repair was attacked among 100 in simulation, for 20 to 26 s with 33 liars, and forwarding on 22 real validators.

**Liars could all be asked first for one batch.** An honest answer counts as a failure if the batch has come meanwhile, and a gateway can arrange that. A voter then asked one liar every 20 ms,
and each a second time once its request had lapsed.

| Lie | Holders asked for a cut | Longest commit gap, ms | Longest wait, ms |
|---|---|---|---|
| `no-votes` | One more every 20 ms | 510 | 589 |
| `scatter,deny-holdings` | The same | 930 | 1,030 |
| `decoy,no-votes` | The same | 1,540 | 1,620 |
| `decoy,no-votes` | **Twice as many every 20 ms** | 620 | 693 |
| `decoy,no-votes` | One more, and the leader too after 20 ms | 550 | 625 |

Asking the leader was quicker here. But the simulation's links have no limit, and it would put every short voter's repair on one link.

**One transfer could pass for a full answer** if the window was 256 or less, as it is among 100 with blocks of 2,048. Liars that gave one at a time never failed, and never let the requests double.
In the machine's own test, 40 of them took 760 ms. An answer now has room for two longest batches, and that takes at most 70 ms.

**Forwarded copies overloaded the lanes,** until [forwarders were held to the offer](forwarding.md#holding-forwarders-to-the-offer). Liars handed every honest lane the same transfers, and nobody is blamed for a copy.
So the lanes filled to the allowance, which is more than a block, and honest transfers missed one. These runs have 7 liars of 22, 4,000/s with blocks of 4,000, and `--honest-gateways`.

| Lie, with `no-votes` | p99, ms | Idle during the run, % |
|---|---|---|
| None | 631, 679 | 39, 27 |
| `forward-flood` | 1,089, 1,105 | 22, 31 |
| The same, with forwarders limited | 715 | 26 |
| `forward-flood,junk-flood` | 1,636, 1,345 | 12, 7 |
| The same, with forwarders limited | 1,126 | 15 |

The limit was an experiment: forwarders may hold a quarter of the lane's equal part, plus what the last block ordered for them. It would slow an honest burst for its first few blocks, which was not measured.
The last two rows were short of cores, and `junk-flood` alone had no run that was not.

## Wrong guesses

- We expected the first run to be far from working, and the rules for forks to be the hard part. The calm network worked at once. The trouble was all at the edges that the
  change was not about: recovery, and the gateway's debts ([forwarding.md](forwarding.md)).
- We expected the code to shrink. Without tests, `core`, `node`, `ledger` and `protocol` grew from 23,800 lines to 25,200. The pool, reports, omissions and waste budgets did go.
  But forwarding, proofs of forks and of conflicting votes, and a repair that liars cannot stall are all new.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The parts

A **lane** is one validator's numbered log of batches. Each batch's header names the one before, and is signed by that
validator, its *gateway*. It also has a **birth**: the time of the last block that the gateway had committed.

A **frame** goes from each validator to every node. It has the sender's next batch, if there is one, its budget, its
room for forwarded transfers, and any complaint of the leader. Frames go every few milliseconds in the
last 65 before a block, otherwise within 40 ms of any news, and every 250 ms without. Among over 55 validators, news
waits as long as claims do.

Some frames also have vouches, and a **claim** for each lane that has changed: how far the
sender **holds** it, which means has opened its batches, and how far it calls it **ready**. Both wait up to 0.72 ms for
each validator, and at most a quarter of an interval. Claims go more often as a block nears, but then only to the leader
unless there is other news. In case one is lost, it is
repeated every 250 ms until its batch is committed.

A **cut** is a leader's proposal: a parent, a time, the root that the block carries, and a count of batches for each
lane.

A claim and a cut both come with a **tag**, a few bytes of the last batch's hash under a fresh salt. It shows which
version is meant if a lane has forked. Only speed rests on tags, since a block's header commits to each lane's whole
hash.

| Size | Among n validators | Among 100 |
|---|---|---|
| The **window**, W: what a lane carries in a block interval | 480,000 / n transfers, or five of the largest blocks over n if that is less | 4,800 |
| The longest batch, B | W / 32, within 64 to 1,024 | 150 |
| A frame without a batch | About 30 bytes, up to 6 n more with claims, and 36 for each vouch | 30 to 2,000 |
| A cut | 8 n + 200 bytes | 1,000 |

The **budget** is the size of a full block, which follows what validators say they can execute.
A lane's **equal part** is the budget over the number of lanes that share it. Its **pace** is W or five equal parts,
whichever is less. A node that can execute more than the budget works out other lanes' pace from its own figure.

### The rules

1. **Send.** The *allowance* is the budget times ¼ plus the intervals since the last committed block's time. It stops
   growing when the next block should have been notarized, going by the last one's delay, and goes on once it is. A
   gateway sends while its own lane holds less than its equal part of that, or all lanes together less than a quorum
   can execute in that time. Unless the last block took an equal part from it, it keeps to its own part, so the first
   gateways that a flood reaches leave room for the rest. It sends evenly, at most its pace in an interval, and holds at
   most 1½ W. Lanes whose transfers the last block refused leave their parts to the others, if they come to an eighth of all.
2. **Keep.** A node keeps at most 2 W of a lane beyond its committed tip, with no gaps. It checks each lane in order,
   and the lane that has had least goes next. Unless a cut names them or they came by repair, it checks batches only up to half the pace
   beyond what is ready. A batch with a forgery, or with a sender that this node does not know yet, blocks only its own
   lane. Whoever supplies a batch that its gateway did not sign is disconnected.
3. **Repair.** A node asks for what a cut names at once, and after 20 ms for whatever f + 1 validators or the lane's own
   gateway claim. It asks for the batches after its last, and gets up to W / 4, or 2 B if that is more. Each peer has
   one request at a time, and those whose answers were of no use are asked last. One more holder is asked every 20 ms,
   or for a cut twice as many as before, so 33 liars that stall cost 100 ms. A node that is behind the chain asks for
   nothing that it could not take yet.
4. **Ready.** A batch is ready once this node and a quorum hold it, so f + 1 honest validators can supply it. A lane
   becomes ready at no more than 1.1 times its pace in an interval. No honest lane is that fast. The limit stops liars
   from showing a block's worth to half the network and completing its quorum at the last moment. With rule 2, it also
   makes junk take fewer cores when a shortage of them lowers the budget.
5. **Cut.** At the block's time the leader takes what it has checked and that it, or f + 1 others, call ready, and
   a little more. The next batch
   always comes from the lane that has had least, up to the budget. A batch that is longer than an equal part enters
   fewer blocks, so that its lane still averages 1/n of the space, and goes after every lane's first short batch. No
   honest gateway writes one unless the budget falls. If a block has lately refused an eighth of the lanes' worth, and more than f lanes
   are left short, the leader derives its cut before it sends it, and lengthens it by what was refused, for up to an eighth of an interval. A cut may name half as
   much again as its block may hold.
6. **Derive.** Leader and voters apply the admission rule to the named transfers, lane after lane, starting from the
   height mod n. The block is what it admits. A voter votes if it derives the hash that the leader proposes. A gateway
   queues again what was refused, once it can be paid.
7. **Expire.** A block may name a batch only if its parent's time is less than a *lifetime* after the batch's birth.
   That is eight intervals, and at least 4 s. When a lane's oldest batch expires, everyone drops the lane back to its
   committed tip, and its gateway goes on from there. If blocks are seconds apart,
   the leader waits for that.
8. **Close.** Two signed batches with the same predecessor, born less than a lifetime apart, prove that a lane has
   forked. A node whose tag differs from a peer's asks for that peer's headers, finds the pair, and sends it to all. For
   3,600 to 7,200 intervals, until a time that every node works out alike from the proof, nobody takes that lane's
   batches or cuts it. A cut that names it is still repaired and judged.

Only rules 6 and 7, and the checks of rule 2, bear on whether a block is valid.

#### Cutting ahead

A batch is ready a frame and a hop after most voters have it. So the leader also cuts the batches that have just reached
it, up to 7,168 / n transfers of each lane, if their senders are in the block's base. A voter that still lacks something
20 ms after the cut asks the leader once, for all lanes, and gets whatever was cut ahead. A leader that has supplied more
than 7,168 transfers of one cut, cuts only what is ready for the next 128 intervals.

While validators are silent, a quorum of holders needs the slowest of the rest. So for every three that are silent, the
leader waits for one holder fewer, and cuts up to 2 B of each lane that way.

#### Sharing the signatures

Every node **opens** every batch: it checks that the gateway signed those bytes. Only some **verify** it, which means
checking every sender's signature and costs over ten times as much.

- **A batch is checked** at a node once it is opened, and either verified there or **vouched** for by f validators beside
  its gateway (by one, if f is 0). A vouch has the whole hash of a lane's last checked batch. One of those f + 1 is
  honest, so a checked batch holds no forgery. Only checked batches are cut, owed or derived from.
- **The validators that follow a gateway in number are on duty** for its lane, and verify it at once. After each block, a
  node is on duty unless 1⅛ f of those before it vouched for most of what the block took. Among 100, a validator so
  verifies 38% of all transfers, or 57% with a third down.
- **A vouch may come before its batch.** Two are kept for each validator and lane, so a repaired batch need not be verified.
- **Nobody depends on a vouch.** A node verifies what a cut names at once, and goes on duty if a batch has waited 120 to
  380 ms. A leader verifies everything just before its cut, and a voter what arrives too late for its vouches.
- **A copy is not verified again.** A node remembers at least the last 114,688 transfers that it verified in the lanes.

#### Who shares a block

Every lane whose validator is heard, or that holds a batch, has an equal part. Nothing that validators say of one
another can take it away, and [who votes does not matter](bugs/bug-liars-vote-to-a-few.md). Each validator reports how much it can
execute in an interval, and two sizes follow from those reports and the **floor** in genesis.

| Size | It is | What f liars can do to it |
|---|---|---|
| What **a quorum can execute.** A lane gets more than its equal part only while the block stays within this | The report that n - f reach, or the floor if that is more and some validator claims as much | Lower it to the floor. Raise it to the median honest report |
| The **budget,** of which each lane is sure of an equal part | The report that f + 1 reach, up to n / (n - f) floors. It is never less than the size above | Lower it to the median honest report. Raise it to the largest honest one. Both are within that limit |

So if the median honest validator can execute 90,000 a block, 67 honest lanes of 100 are sure of 60,300 whatever the
rest report, and liars' paid transfers fill at most the greater of 37,000 and what the others leave of 90,000.
With boasts, and every honest lane full too, blocks can be larger than that median, and then come later in proportion.

#### Junk

*Junk* is what a block refuses, or what expires in a lane. It takes no room in a block (rule 5), but verifying it takes cores.

- **No lane is verified or made ready deeper than two budgets,** unless a cut names more or f + 1 call more ready.
- **A lane is wasteful** for a batch's lifetime after a commit at which its junk exceeded what the block admitted from it by an
  equal part. Its depth is then its equal part of the allowance, so its junk costs a node less than paid transfers would.
- **An honest lane can be made wasteful,** by copies or an outage. Its gateway sees the same blocks, keeps to its equal part, and forwards the rest.

#### Why an honest gateway never proves a fork against itself

While it runs, it writes in a place again only after a committed block has expired its first batch there. The new
batch's birth is that block's time or later, so the two are a lifetime apart.

After a start it remembers nothing, and needs nothing from its disk. The vote fence gives
it a view beyond which it cannot have seen a block committed. So no batch that it signed was born after the last block
of that view or earlier. It waits until the chain's time is a lifetime past that block's. On a new network, or after an
outage of over 4 s, the first block is enough. No clock of its own is involved.
