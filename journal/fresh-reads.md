# Fresh reads

**Problem.** A node that is cut off, or was paused, does not know that it is behind, and would answer
a balance from before a certificate that the client already holds.

**Options**, weighed but not measured against each other:

- Refuse when the last block is older than some limit. It trusts the clock, and the chain can move more
  than k blocks within any limit once it is catching up.
- Wait for the next finalization after the read. It costs up to a block interval, and a resumed node
  finds old finalizations waiting in its sockets.
- Ask a quorum, after the read began, how high it has voted to finalize. One round trip, and no clock.
  Chosen.

**The first quorum to answer is not good enough.** It is safe, but one liar that answers quickly with a
huge height makes every read wait for a block that will never come. Waiting for everyone lets a dead
validator add the whole timeout to each read. The round now ends when the quorum's bound is within one
block of the (f + 1)-th highest answer, which some honest validator has reached. Without that one block
of slack, a round with f validators down would run to its timeout whenever it crossed a vote.

Rounds overlap rather than queue, so a read waits for one round, never for two. They begin at least 1 ms
apart for each validator, which holds a node to 1,000 questions a second at any size and any rate of reads.

**A trap in the engine.** It replays a recorded certification without asking the application again, and
can then sign *finalize*. So after a restart a validator's answer covers the blocks that it had certified,
not only those that it had voted for.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Fresh reads

A read that begins after any client holds a certificate at height h is answered from height h - k or later, or refused
(`freshness.rs`). No clock is trusted, so this holds for a node that is cut off or was paused.

Each validator notes a block's height before it can vote to finalize that block. After a read arrives, the node asks
every validator for the highest height that it has noted. Let H be the lowest height that q answers do not exceed. The
read is served from a state at H - k or later.

The client's certificate took q *finalize* votes at height h or above, all cast before the read began. Those voters and
the q who answered share at least f + 1 validators, one of them sound. So h <= H.

- A restarted validator gives no answer until it has recovered the heights of its votes. After a lost disk, the
  finalization that it starts from is at or above every block that its lost votes committed.
- A liar that answers high cannot hold reads up. The node listens on until f + 1 answers are within one block of H,
  which the honest answers alone bring about.
- Reads that arrive together share one round of questions. A follower asks the same way, and does not count itself.
- Without q answers in a second, the read is refused. So a node that is over a second of round trip from a quorum is
  never ready.
- With k = 0, H may be a block that is still being finalized, and the read waits for it.

A submission is called accepted only after such a round too, but its transfers need not wait for it. With k of 3 or more,
a validator that answers h promises not to vote to finalize above h + 2 for 1.5 intervals (`promise.rs`). A gateway that
holds q such promises, and has executed H + 2 - k, sends the transfers on at once. If the round then fails, because the
node has just been cut off or its clock has stopped, the client is told `unconfirmed`.

A client cannot see those answers. So for `/v1/freshness` the validators sign their heights together with the client's
nonce (`surveys.rs`), and the client makes the same argument itself. While H is above its last
commit the node listens on for lower answers, so that a liar cannot make each proof wait for the next block.

A denial needs the same round. A block above H is `not_found`. One at or below H that the node lacks is waited for, and
then `not_ready`. Only from a state at H - k or later does a node call a transfer `pending`, sign an absence, or call an
expired transfer's sender unknown. What it can prove, it serves without asking anyone.
