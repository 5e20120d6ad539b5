# The data path: lanes against coded blocks

**Problem.** A block at rush hour is 5 MB. A leader cannot send that to 99 peers in half a second on
1 Gbit/s. Two designs avoid it, and on paper only one met the wait that we wanted, so we built both.

- **Coded blocks.** Gateways send batches to the coming leaders. The leader erasure codes its block and
  sends each validator one shard, which it passes on to all. Bytes move, and signatures are checked,
  after the proposal.
- **Lanes.** Every gateway sends its batches to everyone as they come. Signatures are checked, and the
  bytes written to disk, before the proposal, which only names batches.

Both used one block format, one pool and one voter, and differed only in `spread/`. Coded blocks came
first (`93b2e70`, the baseline). `de37e0d` has both, chosen by `TOLLWAY_SPREAD`, and `c639cca` removes
the loser.

**The contest.** 16 validators of 8 cores in 5 sites, 10-30 ms apart, 1 Gbit/s each, 12 million accounts,
25 µs burn, 90,000/s of the same traffic for 25-30 s. One run each, every answer checked.

| | Coded blocks | Lanes |
|---|---|---|
| Healthy: p50 / p99 | 633 / 888 ms | 409 / 663 ms |
| From a block's time until a voter has its outline and batches | 240 ms | 36 ms |
| Judging a block | 34 ms | 8 ms |
| Sent by each validator | 28 MB/s | 9.3 MB/s |
| Cores used | 3.2-3.6 | 3.1-3.4 |
| 5 killed, the next leader among them: p99 / longest gap | 2,321 / 2,196 ms | 814 / 927 ms |
| 5 vote but never propose: p99 / rate | 17,615 ms / 66,000/s | 2,613 ms / all of it |

The two networks of a pair had different leader orders, so the gaps with dead leaders are partly luck. The
last row is not. After a gap, coded blocks must push a block several times the usual size through the
leader's link and everyone's signature checks inside one timeout, and fall further behind. With lanes the
backlog is already everywhere, checked and on disk. **Lanes stay.**

## The traps of lanes, and what we chose

**A batch shown only to the leader** would make 99 voters fetch it from that leader. We thought of three
defences:

1. *Reputation:* name batches at once, and distrust a lane once its batch had to be fetched. No added
   wait, but batches must be signed so that a leader cannot frame a lane, and a node back from a
   partition would distrust everyone. Not built.
2. *Availability certificates,* gathered by the gateway. Two more hops, and signatures for 2,000 batches
   a second. Not built.
3. *Holdings:* each validator tells the next leader, unsigned, what it holds, and the leader names only
   what a quorum holds. One more hop, about 20 ms. No reputations, and the same message carries the
   throttle's budget. **Chosen,** because the wait had room for it.

**Two batches under one name** cannot exist: a batch's name is the Merkle root of its bytes. The same tree
gives the certificate its path, so a leader hashes 1,000 entries and not 45,000 transfers.

**The proposal grew.** A thousand entries of 42 bytes to 99 peers is 33 ms of the leader's link. Names are
cut to 5 bytes on the wire. A liar can make two of its batches collide there, which costs voters one round
trip for the full outline and nothing else. Holdings use 16 bytes, since a collision there would bring back
the first trap.

**Small batches are dear, large ones slow.** Only the last batch before a block decides who makes it. So a
gateway gathers for two thirds of the time to spare, and cuts every few milliseconds only in the last 65.

## Wrong guesses

- We expected coded blocks to cost much more CPU. They did not: the burn and the signatures dwarf the code.
- Our first try at "a dead leader" killed 5 of 16 at a fixed time and showed no gap at all, for either
  design. None of the five happened to lead before it was noticed and skipped. We had to aim.
- We expected lanes to keep junk out of blocks. They keep it out of the *ledger*. A lying gateway can still
  have its equal part of a block carried and left out, for nothing. See `docs/threats.md`.
