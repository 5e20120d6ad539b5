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
