# Five attacks, and what two more attackers found

**Problem.** A reader who had not written the node found five attacks in half an hour, and one halted the chain. All but one
had the same cause: something was shared among peers on a first-come basis, or was charged after the work was done.

## The rule

Each peer has its own part of everything, charged on arrival. [Internals](backpressure-and-fairness.md#what-one-peer-can-cost) lists the parts.

### The pool

It had equal parts and as much again for whoever came first. Liars that fill the common half at one validator make it drop an
honest batch, and if they also deny holding that batch, no leader names it for 8 s. Options, weighed on paper only:

| Option | Why not |
|---|---|
| When full, drop from the longest lane | An honest gateway cannot see what a victim has room for, and liars still get the whole pool checked |
| The common half only for lanes with no recent waste | 33 liars take turns at it |
| A window that grows with what a lane has had ordered | Sender and receiver see a commit at different moments, and the margin for that came to six times the window |
| **Fixed equal shares, and a gateway that keeps to half of its own** | Chosen |

What decided it: a gateway sends each batch to all n, so its link already limits it to about 1/n of the whole. Among 100, at
1 Gbit/s, that is 5,500 transfers a block, and the window is 4,800. The common half was mostly of use to liars.

The price is that a spoiled batch holds its place for 16 blocks, where it was four, and so clients' copies narrow a gateway's window
for longer. At first a short batch cost a flat 16 transfers. Among four validators that allowed 17,000 in a lane, and the test of
tiny batches failed. The cost now grows with the share.

### Scattered batches

A leader cannot tell 34 honest holders and 33 liars from 67 honest holders, so some fetching after the proposal is unavoidable in this
design. The one node sure to have everything is the leader. It is asked second: asked first, it would serve every validator that is a little slow.
What was fetched is kept until the next commit.

I expected that keeping it would make failed views converge. **It does not,** since the liars' reports choose which batches the next
leader names. With large batches views still failed, until a voter stopped giving up after 0.5 s. That limit only ever saved time against
a leader that withholds, and such a leader can use up its view in other ways. In the simulation, waiting alone also stops `scatter`:
the planted bug went uncaught until it undid all three changes.

### Messages

The transport counts messages, not bytes, and has no way to slow one peer. So the only penalty that stops the cost of receiving is to
disconnect, and only waste may count towards it: an honest lane can be as fast as any flood.

### Wrongly signed votes

Dropping a suspect's votes would be simplest. But the engine's complaint does not say what it is for, and a validator with a damaged
disk may be needed for a quorum later. So they are checked alone. At first each bad vote also got its sender disconnected, and the p99 under
`bad-votes` was no better than before (3.0 to 3.8 s, against 3.0 to 4.2). I blamed the disconnections, which turn liars into absent leaders, and now only the
first offence has one. It then gave 2.9 s. In so short a run the 33 first offences may account for that, but no longer run has shown it.

### Blocks shown to a minority

A block is now executed and saved after it is notarized, and not after it is judged. That puts one short write and sync between the two votes.

## Measured

100 validators and a follower on one EPYC of 32 cores, 33 liars, 20 ms round trips, 1,000 transfers a second for 16 s. Old and new ran in
turn, three times each. The old node is 20e3bd5's, and the new is cf9ada5, before either attacker. The calm network already uses 22 to 25 cores.

| | Old p99, s | New p99, s | Old: worst node | New: worst node |
|---|---|---|---|---|
| Calm | 0.77, 0.80, 0.80 | 0.79, 0.80, 0.83 | 0.22 cores, 134 MB | 0.25 cores, 136 MB |
| `scatter` | 18.5, never, never | 3.5, 4.6, 5.0 | | |
| `bury` | 13.2, 17.5, 19.6 | 2.1, 2.2, 2.2 | | |
| `hoard` | 0.8 | 0.8 | 2.2 to 2.3 cores | 1.4 cores, 397 MB |
| `stuff` | 0.8 | 0.9 to 1.0 | 1,465 to 1,684 MB | 251 to 279 MB |
| `bad-votes` | 3.0, 3.4, 4.2 | 3.0, 3.5, 3.8 | | |

`hoard` was still over its bound of one core, so the shares were cut by a fifth and judging by more than half. `fill-pool` and `slow-snapshots` were fixed
by reading: their lies never showed harm on the old node.

## The attackers

Each had not written the code, read it, and ran 100 validators on a Xeon of 32 cores. **Both won.** Single runs:

| Attack | It gave | Cause | After the fix |
|---|---|---|---|
| 4 MB answers to the lease's questions | 1,786 MB | Any answer to an open question was free, and was decoded into 800,000 parts | 301 MB and 0.33 cores, with the next two |
| Requests for headers | 1.54 cores | Charged for bytes sent, not for reads | |
| One sound vote repeated by suspects, with `hoard` | 1.18 cores | Each copy was checked | |
| 29,000 copies of a batch, named 3,000 times in a block | 1,359 MB | **My own fix:** a slot for every copy | 197 MB |
| Old junk, and a budget of zero | p99 11 to 13 s | **My own fix:** junk was judged slowly, and 33 batches of it filled all that a leader looked at. One late report made the room zero | 5.1 s |
| Large scattered batches, no burn | p99 8.7 s | Voters gave up after 0.5 s | 5.4 s, and no view refused |
| Old paid batches (second attacker) | p99 34 s; 19 s among 16 | Every lane's first batch tied, and the oldest won | **16 s;** 1.7 s among 16 |
| Unpayable openings (second attacker) | p99 9.4 s | **My own fix:** a leader now looked at 33 more batches, and checked every key in them | 4.3 s |

Three of the eight were made by a fix. Where the p99 is still near or over 5 s, the liars send a burst to all 67 honest nodes at once, and the one
machine has no idle core. In the run of 16 s they also paid for 113,000 transfers, which 100 nodes then executed on it, and reported a budget of
zero, so that an equal part of a block was probably less than an honest lane needed. None of this has been tried on separate machines. The last two fixes have had no fresh attacker.

## What it costs in calm

At 100 validators the lease's questions and these changes together took a node from 0.22 to 0.25 cores. With 12 million accounts and 3,000 transfers a
second, that leaves the one machine nothing to spare. On the Xeon, run in turn, the p99 was 875 and 927 ms before, and 905 and 1,279 ms after. On an EPYC the
new code gave 2.2, 4.4 and 9.9 s, the last two while its host was busy, and **it did not hold its blocks to 500 ms**. The old code's figures from those runs were
lost to a mistake in the command, so how much of that is new is not known. Nor is the change in the highest rate with no burn, for the same reason.

## Left

- A lying leader can make a victim fetch 75 answers of 4 MB that nobody is charged for: 0.3 cores and 200 MB.
- Liars that report a budget of zero make the slowest honest validator set the size of blocks.
- Answers that come after a fetch has ended are charged to honest peers. An attacker reached 22 MB a view, and thought that 36 would get one disconnected.
- Lanes' turns remember only who was served last, so a lane that wants more than an equal part can wait behind 33 that pay.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### A lying leader

| Attack | Defence | Test |
|---|---|---|
| Two blocks in one view, or one key on two machines | Two quorums share an honest validator, which votes once | `equivocate`; twins in the simulation |
| A block with a transfer that is unpayable or repeated, or without one that its cut names | Each voter derives the block from the cut, and votes only for the digest that it gets | `unpayable`, `repeated`, `smother` |
| A cut that names a forged or expired batch | A voter checks every batch before it derives anything, and takes none outside its lifetime | `forged`, `expired` |
| A false root | A validator votes only for a root that it computed, or that f + 1 others did | `false-root` |
| A false time | A block is at least an interval after its parent, and gets no vote until the voter's clock is near it | `past-time`, `hasty-time`, `future-time` |
| A cut too large | Genesis bounds the batches and transfers that a cut names, those that are then refused included | `oversized` |
| A cut padded with junk | It costs the voters a check, and the block holds none of it | `bloated` |
| Withheld data | No vote without every byte. A voter asks for the cut and its batches until the view ends, and the leader misses its deadline | `withhold` |
| No block, or a late one | It misses its deadline, and is evicted. Batches wait in their lanes, so none is lost | `stall`, `late` |
| An empty block, or one that is notarized and never committed | The deadline is for committing the oldest ready batch | `slow-proposal`, `slow-quorum`, `postpone` |
| Every block just inside the deadline | None. Each wait is longer by up to the bound | `just-in-time` |
| The largest valid blocks, so that voters wait for execution | A block far over the budget gets no vote. One a little over does not extend the leader's deadline | `overfill` |
| Every block late, or dated ever further back | Lateness adds up from block to block | `backdate`, `lapse`, `pad` |
| Making an honest leader miss its deadline, with batches that others expect and it lacks or has shut out | A closed lane reopens at the same time on every node, and a leader asks ever more peers for missing batches | `stale-fork`, `blindside`, `bide` |
| Complaints of an honest leader | Eviction takes a majority | `false-complaints` |
| Leaving a sender out | A leader can only cut a lane short, and is evicted for it unless its block is full and fair | `censor` |
| A large valid block, shown to too few to be notarized | A block is executed and saved only once it is notarized | `minority-block` |
| A flood of proposals | One is looked at for each view, from its leader only, and none longer than a valid block's | None |

### A lying gateway or peer

| Attack | Defence | Test |
|---|---|---|
| A batch shown only to the leader | A leader names only what a quorum says it holds | `favour-leader` |
| Batches shown to bare quorums, by liars who then do not vote | Every node repairs what f + 1 claim, without waiting for a cut | `scatter`, `bare-quorum`, `no-votes` |
| A block's worth of batches that many lack, made ready just before the cut | A lane becomes ready only a little faster than an honest one can grow | `ambush` |
| Answers to repair that are late, empty or of batches that the asker has | Each peer has one request at a time, and one more holder is asked every 20 ms. Those whose answers were of no use are asked last | `ignore-requests`, `slow-answers`, `stale-repairs` |
| Making honest holders look unreliable, so that all the liars are asked first | For a cut, twice as many holders are asked every 20 ms, so 33 liars cost 100 ms | `decoy` |
| Two versions of a lane | Tags show which one a claim or a cut means. The two headers prove the fork, and the lane is closed | `fork-lane` |
| False claims or budgets | Honest claims alone make a quorum, and the budget is the one that a quorum can meet, or the floor | `deny-holdings`, `boast-holdings`, `no-holdings` |
| Forged or malformed batches | A forgery blocks its own lane until it expires. The sender of a malformed frame is disconnected | `forgery-flood`, `garbage-flood` |
| Unpayable or replayed batches | No block holds them, and each lane is sure of an equal part of a cut | `junk-flood`, `replay-flood` |
| Countless tiny batches | A node keeps only so many batches of each lane | `crumb-flood` |
| Full lanes that no cut can name, so that honest gateways think the next block full | A gateway may always fill its equal part | `fill-pool` |
| Valid batches that are never named, to use a victim's cores | A node keeps two windows of each lane, and lanes take turns to be checked | `hoard` |
| Offering room, and dropping or burying what is forwarded | Once a block, the forwarder takes back what is not ready or has missed a block, and avoids that validator | `bury` |
| Forwarding copies of what is in the lanes already | Forwarders get only the room that a lane's own clients leave, or 1/n of its equal part if it is full | `forward-flood` |
| Long or countless messages, even on channels that nobody reads | Every channel is read all the time, has a longest message, and holds at most 16 MiB of one peer's. A peer that sends a longer one, or goes over its rate limit, is disconnected | `stuff` |
| Long answers to routine questions, or answers of countless empty parts | A request allows one answer, no longer than an honest one could be. Anything else counts against the rate limit, and no answer decodes into more than 512 parts | `crates/node/src/p2p/mod.rs` |
| Making a node abandon large requests to an honest peer, so that the late answers get that peer disconnected | A request is remembered for 30 s after it is sent, and its answer is not charged even if nobody waits for it. A peer drops a request that it has not started on within 4 s | The same |
| A wrongly signed vote, which makes the engine search a quorum's votes for it | That validator's votes are then checked singly before the engine sees them, two of each kind in a view at most | `bad-votes` |
| Denying blocks, to lure a validator into a slow snapshot | It goes on trying blocks while it downloads, and asks all peers for their offers again every 8 s | `lure` |
| A flood of votes while the engine is busy, to crowd out honest ones | Each peer has its own places in the queue | `crates/node/src/p2p/inbound.rs` |
| False changes sent to the peer port, by anyone, as if to introduce a new validator | One is verified at a time, within the handshake's 3 s. Only validators that the operators approved are let in | `crates/node/src/process/introductions.rs` |
| Silent connections to the peer port, by anyone, so that a restarted peer gets no handshake | A new one displaces the oldest of the subnet that has most | `crates/node/src/process/sockets` |
| Asking for long answers, and reading them slowly | What waits for each peer's socket is bounded in bytes | `leech` |
| Voting to notarize and never to finalize, while another validator is down | At most 32 blocks are uncommitted. Then leaders repeat the last | `no-finalize` |
| Filling blocks with paid transfers | Every honest lane keeps its equal part | `paid-flood`, `half-paid-flood` |
| Voting until a slow validator is far behind, and then no more | None, if that validator is below the floor | `desert` |
| Voting early, late, now and then, to only a few, or with a forgery once the quorum is complete | None is worse than not voting, when a commit needs every honest validator. No lane depends on votes | `early-votes`, `late-votes`, `skip-votes`, `half-vote`, `narrow-votes`, `sparse-votes`, `forged-votes` |
| Reporting no capacity | Equal parts still follow the median honest validator | `no-capacity` |
| Asking the leader for all that it cut ahead | It answers each once, and stops cutting ahead if that takes much of its link | `false-lacking` |
| Serving a snapshot's chunks slowly | Peers are chosen by their speed, and a late chunk is asked of another | `slow-snapshots` |
| A flood of requests | Each peer has its own queue and share of bytes. Requests are short, and each is charged for what it reads or sends, a refusal too | `request-flood` |
| Endorsing a false state, and withholding or falsifying write sets | A node adopts only a state that hashes to a root which f + 1 endorse, and asks ever more of them | `false-endorsements`, `stall-write-sets`, `false-write-sets` |
| False compact blocks, batches, headers or snapshots | Each is checked against a hash that a quorum signed, and then another peer is asked | `false-history`, `false-snapshots` |
| Claims to hold history, and false or no shares, manifests or indexes | The thresholds allow for f that keep nothing. Pieces are checked against the manifest, and blocks against the headers | `false-history`; `crates/node/src/history/tests.rs` |
| True headers without their finalizations, so that a returning node's proofs grow with its outage | The store knows which commits have no finalization. For any run of more than 8, the node asks one random peer after another | `bare-headers`; `crates/node/src/sync/proofs.rs` |
| A false block of another chain, to make a node halt | It counts only with a quorum's finalization | `false-history` |
| False vote reports, to make a wiped validator vote twice or never | Only signatures count, and a quorum must have answered: see recovery.md | `false-testimony` |
| False freshness, to get a stale read served, or every read or submission refused | The bound is one that a quorum gives | `false-freshness` |

### A node lying to a client

| Attack | Defence | Test |
|---|---|---|
| A false certificate, balance or receipt | The client checks the proof against genesis, and asks elsewhere | `false-certificates`, `false-balances`, `false-receipts` |
| "Refused" or "expired", so that the client pays again | The client checks a transfer's fields itself, and believes the rest from f + 1 validators only | `false-refusals`, `false-absences` |
| Submitting a client's transfer to the other gateways first, behind the liar's own backlog | After the next block the transfer is queued for its real sender too, and again at each retry | `crates/rig/tests/load/fairness.rs` |
| Accepting a transfer and dropping it | The client sends the same bytes to another node, and avoids this one | `censor`, `drop-all`, `drop-sometimes`, `drop-in-spells` |
| Holding a transfer or its certificate, or refusing it | The same, however seldom it is done. Up to a fifth of an interval on the way in, and again on the way out, goes unnoticed | `delay-sometimes`, `refuse-all`, `refuse-sometimes`, `just-in-time` |
| Claiming a long queue | The client believes only the median of its gateways, and passes this one over | `crates/client/tests/scripted/liars.rs` |

### A hostile client

| Attack | Defence | Test |
|---|---|---|
| Reading others' balances and journeys, directly or by forged transfers | A real network is private, and checks a signature before it says anything of the sender | `crates/node/tests/api/privacy.rs` |
| Forged, unfunded or replayed transfers, or ones that expire just before a block can hold them | They stop at the gateway, and take no id or reserve. What expires in flight all the same is waste | `crates/rig/tests/load` |
| The same bytes, or one balance, sent through many gateways | No block holds the extra copies. An address holds no more of a lane's window than it leaves free, plus what the last block ordered for it. A sender that overspends is throttled | `crates/rig/tests/load/waste.rs` |
| Spending its money elsewhere after its transfers were accepted | They are judged again before they are sent. Up to 16,384 unpayable ones wait aside, and delay no other | `crates/core/src/mempool/tests` |
| A burst at every gateway at once | Each keeps to its pace | The same |
| Forgeries or openings that are costly to check, on many or ever new connections | Cheap checks come first. A request must fit its connection's share of the check queue whole, and an address's shares shrink as it exceeds the queue's depth | The same |
| One transfer submitted again and again | A gateway remembers at most 32,768 repeats, and an address gets no more repeats or watches than it leaves free | The same; `crates/node/tests/api/connections.rs` |
| Look-ups with large answers that are never read | Certificates are made 256 rows at a time as the client reads, and count against its unsent bytes | `crates/node/tests/api/connections.rs` |
| Costly reads and searches, or cancelled ones | Reads get a quarter of the cores. Addresses take turns, and a read keeps its turn until it ends | `crates/node/src/turns.rs` |
| Requests or connections that are countless, huge, malformed or left open, behind a proxy or not | Quotas and turns, on threads that no vote waits for. One address can have 2,048 requests waiting for the mempool | `crates/node/tests/api/strangers.rs`; fuzzing |

### What remains

These attacks are not stopped. The known issues list more.

- **With more than f liars nothing is promised.** f + 1 can fork the chain. They can also
  vouch for a forged transfer, and so have it committed, or
  endorse a false state, and so have slow nodes take it.
- **Nobody is punished.** A validator caught lying is disconnected for 5 s or has its lane closed, and stays a
  validator until the operators remove it.
- **An answer with no proof is one node's word:** `spendable`, an account's key, a balance read without `proof`, the
  feed's contents and statements. One node can also prove an old balance, so the clients demand
  a quorum's word of how far the chain has come.
- **A private network** does not hide everything.
- **Whoever holds account 0 pays its fees to itself.**
- **Floods of a link, and clients with many addresses,** are for the operator's firewall to stop. So is a flood of the
  peer port from a peer's own subnet (a /24 or a /48), which can delay that peer's handshakes: a subnet may begin 256 a
  second.
- **A lying leader** can delay payments: by about 350 ms each for its whole term, or by
  seconds if several lead in a row. The order of leaders is public. One that shows a block to less than a quorum has them work for no fee.

#### From validators' lanes

- **Junk pays no fee.** No block holds it, and it takes no room from an honest leader's block. But every node receives up
  to a window from each lane in each interval.
- **Liars can buy the room that honest lanes leave.** If fewer than f + 1 honest validators can execute such blocks, the others have
  no states to adopt. If the liars then stop voting, the chain waits for them to catch up.
- **Floods and scattered batches lengthen every wait** on a large, busy network, by far if the
  liars also withhold their votes.
- **While liars fill their lanes,** an honest gateway has only its equal part of a block, and forwards the rest.
- **A batch that is shown only to the leader** can be cut, and costs its block 20 ms and a round
  trip. Once a minute, f such lanes can also take about 150 ms of the leader's link, by an estimate for 100 validators.
- **Liars that deny holding a batch** make it wait until every honest validator has it.
- **Liars can slow repair,** since each full answer resets the doubling of requests. By an estimate from the code, that
  costs up to 60 ms for each quarter of a window that a voter lacks.
- **Forwarded copies can take about half of the lanes' spare room, for no fee.** A liar that copies an honest
  validator's forwarded transfers can hold that validator to the same half. Copies sent through a follower get a
  client's share. A validator that pays for all that it forwards can fill the blocks, and leave each gateway its equal
  part.
- **All followers share one caller's limits at each validator, and all other validators another's.** One that forwards
  forgeries slows the others for a while.
- **Some forwarded transfers are sent twice,** if their batch is slow to become ready or a leader leaves it out. A
  validator's copies take only spare room.
- **A restarted validator forgets which lanes are closed,** until one forks again.
- **A restarted validator's own lane is shut for 4 s.** It forwards meanwhile, and in an overload all such validators
  share one lane's rate. If all restart together, nothing is ordered for that long.

#### From gateways

- **A lying gateway can delay its clients.**
- **A client that can reach under half of its gateways** may lose seconds to silent ones, since it always keeps half in
  use.
- **A gateway whose clock is fast** refuses transfers with less life left than its error and 1 s, as `expiry_too_near`.
  Clients take them to another node.

#### From clients

- **Transfers can expire in flight, for no fee, while blocks are full or late.** A client with many accounts can time
  its transfers for that. It pays for all the room that others leave in those blocks, and the gateway's queue
  [bounds the rest](expiry.md).
- **A client that sends only copies** can keep half of a gateway's lane busy, in its fair turns. It is not blamed, since
  a lying lane can make copies of anyone's transfers.
- **Signature checks can be had cheaply.** If each row of a request fits the reserve alone, all are checked, though only
  one may pay.
- **About 15 addresses can use up a gateway's room for repeats,** since each gets half of what is left. A transfer that
  another caller has pending there is then refused as `overloaded`. It is still queued, but its client has to ask again
  for the certificate.
- **A client that shares an attacker's address** can wait for a round of the attacker's requests, and have large ones
  refused. If the attacker has thousands of connections, only look-ups of a few rows get through.
- **Clients that share a connection, and have no address of their own, are one caller,** whose earliest expiry goes
  first.
- **Readers, and a connection's first request, wait a millisecond for each busy address.**
  [Connections that pay](bugs/bug-busy-strangers-slow-others.md) do not.
