# One fetcher

**Problem.** Blocks, gaps and snapshots each had their own scheduler, and each went by timers. A node [far away or on a thin link](bugs/bug-very-far-or-thinly-linked-node-stays-behind.md) never got level, and
[large blocks never crossed 10 Mbit/s](bugs/bug-large-blocks-never-cross-a-thin-link.md). There were three causes.

- A timer cannot tell a full link from a slow peer. On a full link every request was sent again, which filled it further.
- Catching up stopped for each round trip: the top, then the headers, then two for every four blocks.
- A node that was catching up dropped the batches that gateways sent it, and fetched them later.

**Chosen.** `core/sync/fetch` schedules pieces whose contents it never sees, so a piece can as well be a row of a coded share. It borrows three ideas from TCP.

| Idea | Here | What a liar can do with it |
|---|---|---|
| A window of speed times round trip | The speed is what all peers delivered during one request. The round trip is the median of those that lately answered | Nothing while others answer. Its bytes do cross the link, so it cannot raise the speed |
| Loss is shown by later answers, not by a timer | A request is late once a later one was answered, and it has taken twice as long | Hold one request for twice the usual time, and then be chosen 32 times less often |
| A probe when all is silent | One more request, for a new piece if there is one, at intervals that double | Cost a lone request twice the usual time and 60 ms |

Each block that is finalized meanwhile has its compact form prefetched, and the lanes keep what gateways send. A vote's own fetch keeps its fixed 80 ms, because an earlier attempt to adapt that helped liars.

## Measured

**The model** in `core/sync/fetch/tests.rs` has links of 10, 100 and 1,000 Mbit/s, with round trips of 2, 100 and 1,000 ms. Each is shared in order and by peer, among 3 peers and among 99, or 12 with liars.
It counts what reaches a reader that takes the pieces in order, from second 20 to 60.

| Peers | Part of the link used: worst; median | Worst part wasted |
|---|---|---|
| Honest | 0.93; 1.00 | 0.01 |
| Honest, pieces of 512 KiB | 0.84; 1.00 | 0.01 |
| A third silent | 0.72; 1.00 | 0.01 |
| A third refusing | 0.89; 1.00 | 0.01 |
| A third false | 0.67; 0.96 | 0.33 |
| A third five times slower | 0.76; 0.97 | 0.06 |
| A third next door, stalling every other second | 0.91; 1.00 | 0.01 |

Three peers cannot fill 1 Gbit/s over a second with pieces of 512 KiB, since each takes only 56 requests. The model leaves that case out. It has no loss, no TCP slow start and none of the peers' quotas.

**Real processes.** A follower behind 10 Mbit/s missed 238,000 transfers, which are 27 MB and need 23 s of that link. It had them all after 24.4 s, and received 27.2 MB (one run).
0.1.0 had received over 200 MB after 200 s, and still had the gap.

**Each part alone,** in the simulations of `far_nodes.rs` with six seeds each. The times run from the restart until the validator has served for 5 s in a row, and the limit is 60 s.

| | 800 ms away, down for 2 s | On 450 kbit/s, down for 20 s |
|---|---|---|
| 0.1.0, one seed | Never | Never |
| The window alone | Never | Never |
| With live batches | Never | 23 to 30 s, and once never |
| With prefetching, and no live batches | 13.7 s | 30 to 33 s |
| With both | 10.6 s | 19 to 20 s |

With both, a pause of 9 s took 8 to 10 s far away, and 6 s on the thin link.

## What failed, and wrong guesses

- **No pacing.** With 99 peers sharing the link equally, the requests of one window were all answered at the same moment, and the link then idled for a round trip: 0.64 to 0.81 was used. Sending at twice the measured speed gave 0.84 and more.
- **One fixed penalty for a failure.** With long queues at the honest peers, a silent liar with none still looked cheap, and 0.61 was used. The penalty now doubles with each failure. That came with pacing, and was not measured alone.
- **Prefetching only for nodes that are not current.** The test at 800 ms passed, and failed after an unrelated change of schedule. The node had become current, and then went round for good: two round trips for three blocks,
  always just too late to derive the next. A prefetched block now also serves a current node, and 8 seeds of 8 return.
- **Always going to the latest finalization.** With round trips of three intervals (600 ms with blocks of 200, and 500 with 100) the node still never returned. It could derive the block after its last commit, but was waiting
  for a later one. A current node now commits the highest that is here, and both cases return. This came after the table above.
- **Letting any answer overtake.** A review found that a near peer which refuses at once made far honest ones late. Only true answers overtake now. The model's table is from before this.
- **Ending a snapshot's turn at the first chunk that nobody supplies** let one refusal by a lone holder end the whole fetch. It takes three.
- The model's first bounds on the slowest single answer were guesses, and were missed by up to 60 ms. They are now a second more than five round trips, and 2 s after a change of speed. Its bound with liars went from 0.67 to 0.6, since false answers take just their third.

**Not tried.** A window for each peer, which needs no shared estimate. But one piece for each of 99 peers is 50 MB, or 40 s of a thin link.

## A node that is slower than the chain

After one snapshot a node replayed to the top, however long that took. One that lost ground never got there, said only `catching up`, and had the whole peak to replay once the load fell.
Judging each round of catching up was tried first. The rounds grow geometrically, so a validator with 88% steal said so only after 108 s. It now adds up what it loses block by block.

## Left

- A node 1.2 s away is never ready, restarted or not. A read gives a quorum one second to answer.
- Headers come one request after another, 128 at a time, since each is proved by its child.
- If no peer supplies one piece of a block, that block's other pieces are dropped. Whole blocks are kept.
- `upkeep.rs` still has its own rounds of offers, and its pace of 40 MB a second.
- A wiped validator still votes only once it has every old block. Its `voting` is what tells an operator that the next disk may go, so voting sooner needs another signal first.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Catching up

A node that is behind starts on each new block as soon as it is finalized (`catch_up.rs`). It is *current* once it has
checked every root up to a block that was the latest a second ago. On a slow link that is eight round trips ago, and at
most 6 s. Meanwhile it adopts the states of blocks that would take long to execute. From then on it derives blocks as the others do.

No vote or answer rests on that age. Reads and submissions ask a quorum, a vote needs the proposal's parent and its
root, and a starting validator casts none while it is over four blocks behind.

#### Downloading

Headers, blocks and snapshots all come through one state machine (`core/sync/fetch`), which fits the requests to the
node's link.

| | |
|---|---|
| How much | A window of what the link has lately delivered in two round trips and 100 ms. Headers, new blocks, a snapshot and old blocks share it equally. A block is asked for in pieces of an eighth of the window. |
| From whom | Any holder, at random. A peer that takes ten times as long is chosen about a tenth as often, and one that has refused, lied or been late far less often. |
| Asking again | Only once a later request has had a true answer and this one has taken twice as long, or when nobody answers at all. A full link delays every answer alike, so it causes no second copies. |
| Giving up | Once every holder has refused, lied or timed out. A peer has 4 s more than the link needs, or 0.8 s if it has been silent since its last timeout. |
| What is not fetched | Batches that gateways send meanwhile. The node keeps the newest four windows of each lane, at most 270 MB in all, and uses one only if a notarized block names its digest. |

A block that a vote or a client is waiting for does not go this way. One more peer is asked for it every 80 ms
(`p2p/fetch.rs`), so that liars cannot lengthen the wait.

#### Snapshots

A snapshot is a settled state, with the proof that a committed block carries its root. Each of its chunks of 512 KiB
proves itself against that root (`snapshots/`).

- **Saving.** Chunks are hashed afresh, so a balance corrupted in memory is never saved. A pause follows each chunk's
  sync, since votes use the same disk. The manifest goes last, so an unfinished file is recognized and removed. The
  latest two are kept.
- **From memory.** Four times in each `snapshot_interval`, a node also offers its settled state without saving it, so
  that a returning node has only seconds to replay. It keeps the newest, and two older ones while peers fetch them. A
  node whose link is too slow for these takes a saved one.
- **Loading.** If a chunk fails its check, the node tries the older snapshot, and then its peers. The file stays until a
  later state is saved. With no snapshot it begins from genesis or, if `accounts.balances` is damaged, waits for a
  peer's.
- **When to fetch one.** When the node is over one `snapshot_interval` behind, and the missing blocks are twice as many
  bytes, take longer to burn than the snapshot to fetch, or number over 2,048.
- **Which.** The newest state that f + 1 validators offer, since a liar may offer what it will not supply. Failing that,
  one that fewer offer. The node asks for offers again every 8 s. Unless f + 1 holders still have that state, it chooses
  afresh and keeps its chunks.
- **Meanwhile,** after 2 s, it tries to catch up by blocks as well, and takes whichever ends first. So a liar cannot
  hold it back with a slow snapshot.
- **Afterwards** it replays the rest. Each time that the replay has lost 16 s on the chain, the node logs `cannot catch up`
  and looks for a newer snapshot. It needs more cores or a faster link.

#### Gaps in history

A snapshot skips blocks, and damage on disk loses them. A node has to keep its unexpired blocks
from `first_height` up, and a validator a share of the rest (`retention.rs`). What it lacks are its
*gaps*. Voting waits for none of them.

- **Filling** (`backfill.rs`). Each round cuts a gap by three random peers' claims, and each part is fetched by
  itself: headers from the top down, each proved by its child or by a finalization, and then blocks from the bottom up.
  What no peer has whole is decoded from shares. The block log is the only record of progress, so a crash loses none.
- **A validator fetches even below its `first_height`,** so that no setting loses what its peers still have.
- **Proofs** (`proofs.rs`). A block with no finalization of its own is proved through the headers above it, which makes
  its certificates longer. So the node asks a random peer each second for finalizations within any run of more than 8
  such blocks, until an answer brings none.
- **Answers.** A block in a gap, its page of the feed, and a search that it could decide are `not_ready`. Only what the
  node will not fetch is `pruned`. A transfer is called absent only if every block that could hold it was searched.
- **Statements** of the last k blocks below a gap wait for it, since it carries their roots. Once the gap is given up,
  their receipts are worked out from the blocks before them.

A node that has not caught up, such as a validator started alone, still serves the committed blocks on its disk, with
their feed and certificates. They cannot go stale.

### A slow validator

A view takes a sync for each vote, for its block and for its commit, so a validator with a slow disk falls behind. Two things bound its lag:

- It skips views. Only eight messages wait in order, and behind those each finalization replaces all that came before
  it.
- Once it is over four blocks behind, up to 32 blocks share about two syncs. None is published before its commit is
  durable.

It [stays behind](bugs/bug-slow-validator-falls-ever-further-behind.md) by about ten blocks with syncs of 600 ms, and thirty
with 2 s. If a quorum then needs it, payments wait for about 20 of its syncs. Blocks of over 32,000 transfers go only four to a group. With those, and
syncs of over two block intervals, it falls ever further behind.

A validator says `voting` only while its votes count, and otherwise votes for no block (`core/voter/hindrance.rs`,
`consensus/standing.rs`). It stops while:

- f + 1 validators have committed over four blocks, and 2 s of blocks, beyond any that it has;
- the last committed block is ahead of its clock by over a second more than the tolerance;
- a write that a vote needs has taken 10 s, and has not ended;
- no quorum has answered it for 10 s; or
- no quorum answers it, and it has had no block to vote for in two view timeouts.
