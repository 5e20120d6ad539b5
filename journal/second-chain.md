# A second chain

**Problem.** With all four validators wiped and a follower still running, a second chain began under the same id and
certified payments at used positions. Only validators were asked to testify, and four empty disks look like a new
network. Writing the tests showed more. With every validator on an old disk, the follower panicked on "two chains".
With only the vote journals lost, validators began again on top of their own blocks. And a node ignored any
certificate below its own view, so it never noticed a younger chain.

**Whose proof counts.** Everyone's now, our own disk's included, since a signature proves the same whoever shows it.
The count of q - 1 still takes only validators, so the fence's proof is as it was.

- *Wait for every listed follower before beginning.* Dropped: a dead follower could stop a network for good.
- *Listen longer on every start.* Dropped: it slows each rolling restart while one node is down. The longer wait (2 s,
  against at most 1.5 s to dial again) applies only while fewer than f + 1 validators say that they vote.

**Consent to begin.** Weighed, not measured:

- *A flag on `tollway node`.* A unit file repeats it.
- *A token that `join` writes and the node uses up.* In `data`, an early copy brings it back. Outside `data`, a copy of the
  whole folder does, and the node would have to write there.
- *A deadline in genesis.* It rests on clocks, and a wipe before the deadline still begins again.
- *A word to the running process, kept in memory.* Chosen. It goes through a file that the node creates and the command
  renames, since a socket's path may have only 108 bytes and the API has no login.

The command at first failed unless it had renamed the file, with one message for three causes. But a quorum begins the chain, so up to a
third of the operators got that failure at every launch, and so, by a race, did a test. Now the node says why it no longer asks, by holding a lock on
an empty file. A plain file would not do: one left by a killed process would tell an operator that the new process had been told.

The obvious way to wait, by staying in the hearing, would make each validator that is told late look wiped. One liar
among the first three could then help to form a certificate, fall silent, and leave the fourth fenced for ever. So a
validator first proves that it has no votes to forget, and waits after that.

**What to do on a conflict.** Raising an alarm and carrying on would certify more payments on a chain that may be
thrown away. So both sides halt. The risk is that a halt becomes an attack, but it takes two finalizations, and so more than f
keys. The exception is a genesis that is used twice, which the guide forbids. A halted node stays current and keeps serving
blocks, because its history is what the operators need.

**Finding a conflict** by hashes needs a height that both nodes keep. Order does without: a higher block has a later time
and view. That catches a young chain that meets an old, pruned one. It misses a chain that has outgrown the old one and
pruned the heights that they share, so each node also keeps the proof of block 1. Naming block 1 in every header would need
no file, but would change the wire format for every client.

**A bug on the way.** Halting lowers the latest known finalization to the node's own, and the wait to become current woke only
when the chain changed. A follower that had already replayed its blocks then never served them. One run of the tests in three
showed it.

**A halt that a restart forgot.** One run of the tests gave up waiting for a halted follower's evidence. Before it takes a
snapshot, a node compares chains with every peer at once and drops the slowest f comparisons. The first to find the conflict
halted the node and went on to write the evidence. The others saw that it had halted and returned at once. So the slowest
comparison, the one dropped, was the only one that would ever write.

- The first test of this passed with the bug put back, because the simulated disk never makes a caller wait. With a disk that
  takes time it fails without the fix, on the restart, and passes with it.
- Halting is now a plain function that starts a task to save the evidence. It has no `await` at which to be dropped. It
  used to read the disk before it halted, so a proof that had been verified could be dropped too.
- The status showed the halt a moment before the metric and the log did, and the tests read all three. Now it shows it last.
  Found by reading.
- Halting sets the latest finalization back, and the engine takes that as its floor. In the instant between the last check and
  its start, an engine could have been given a floor below the fence. The floor is now read before that check. Found by reading.
- The other work that a caller can drop is safe. Removing the vote journal leaves a mark, a block's write belongs to the store's
  own task, a read's round runs in its own task, and no vote is cast for a `certify` that was dropped.
- A crash between the halt and the write still forgets it, until a halted peer shows its side again. Writing first would
  leave the node voting meanwhile.

**Figures.** Four validators and a follower at 3,000 transfers a second, with the validators wiped after 12 s. Before: 28,088
positions were certified twice, and the follower panicked. After: none, and every node refused balances. With the follower
stopped too, a test network began again as it should, and all five nodes had halted soon after its return.

**The ways out** came later: [choosing-a-chain.md](choosing-a-chain.md) and [last-resort.md](last-resort.md).
