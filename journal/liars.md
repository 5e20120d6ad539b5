# Lying validators, and fuzzing

## Where a liar lives

A liar has to keep up with a real network, and none of its code may be in `tollway`. Switches inside the
node would break the second, and a separate fake validator the first. So a liar is the real node with its
link and its router wrapped. A lying leader lets its node propose, holds the proposal back, rebuilds the
block from the batches that it has seen go by, changes it, and signs a vote of its own. The same wrapper
runs in the simulation. The price is that a liar hashes every batch twice.

Twins were not tried as two plain processes. Each needs a quorum's testimony before it votes, and a peer keeps
one connection for a key. On real processes, `equivocate` has the same effect: each half of the honest
validators sees one consistent leader with its allies behind it.

## What found the bugs

No lie broke a promise, even on the first run. Every bug was a way to slow the chain, and each was found
by reading the node while deciding what a lie should do. The small tests would not have shown them: they
assert no speeds, and a liar that only delays every transfer by 2 s keeps every promise.

I expected batches shown to a bare quorum to all but stop a chain of 31, and could not show it: 27 blocks
in 22 s both before and after the fix. With no delay between peers, asking them all is quick. The fix
stays on the arithmetic for 100 validators 20 ms apart, where finding the one peer with everything takes
over a second.

## Left alone

- **Blaming a lane for what blocks leave out of it.** A liar can copy an honest lane's transfers, or leave
  them out when it leads. Judging each transfer alone as it arrives cannot be framed that way, but is
  dodged by sending one good transfer a thousand times.
- **Giving up on a withheld block sooner.** It would beat `withhold`, but a leader that shows its block to
  just under a quorum was expected to cost the whole timeout all the same. It was done later: a voter now
  asks for 0.5 s.

## Fuzzing

Most decoders are derived, and what can go wrong is in the checks behind them, which random bytes never
reach. So the fuzzer starts from valid inputs, and puts back what an attacker could make right, such as
the root over damaged entries. It is a part of the node's tests, where private decoders are in reach.

280 million inputs found nothing. The first cap on allocation, 256 KiB over the input's share, failed at
once: Borsh sets up to 1 MiB aside on the word of a length. That is bounded, so the cap was raised.
