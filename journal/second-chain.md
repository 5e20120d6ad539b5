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

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### More than f lost disks

The network should then wait for its operators, and never start the ledger again in silence. Four things see to that.

**A validator notices that its `data` is old** (`process/progress.rs`). It notes each vote that it has sent in
`progress/`, beside `data`, and syncs the note once a second and at a stop. No write of it waits for a sync. If its
volume hangs for 10 s, the validator says `waiting for its disk` and votes for no block. At a start, a noted vote that the journal lacks counts as
in step 3. No crash leaves the note ahead of the journal, which is synced before a vote is sent. A missing or damaged
note is ignored.

**Any node's proof stops a second chain.** A finalization carries q signatures. Shown one that is beyond its journal,
each of those signers takes its journal for lost, and the other f cannot make a certificate. A validator that has lost
its journal says so, and its report does not count towards another's q - 1 until it has passed its own fence. So one
follower that knows more keeps the chain where it is. Unless f + 1 validators say that they are voting, a starting one
gives silent nodes 2 s to connect. It cannot wait for good, or a dead follower would stop the network.

**A real network does not begin by itself** (step 6, and `process/begin.rs`). The operator's consent is in one process's
memory, so no restart and no copy of a folder has it. A test network needs no consent, and begins again if the notes are
gone too and no node in reach remembers the chain. A listed peer that refuses the handshake may remember it, so no
validator without a journal begins until that peer has connected (`process/refusals.rs`).

**A node that meets another chain halts** (`conflict/`). Two finalized blocks conflict if they differ at one height, if
one is a block higher but is not the other's child, or if the higher does not have a later time and a view at least as
much later. Forging that takes q signatures, so f liars cannot halt anyone. A node looks for a conflict:

- in every run of headers, before it commits or stores them;
- once a second with one peer, each showing the other a block and its proof. This finds a chain that is behind in views,
  whose certificates would be ignored as old;
- before it goes on from a snapshot, or saves a peer's handover, by following the hashes from there down to its own highest block;
- in the proof of each snapshot in its own folder, before it loads or offers any.

For this every node keeps the proof of block 1, and the header of every block in `data/headers` (`lineage/`). It trusts
that file only as far as hashes link it to its newest block, and fetches the rest from any peer. So a node skips blocks
only with proof that its own are ancestors of what follows. One honest holder of the headers is enough. With none in
reach it waits, and says so.

A halted node stops voting, committing, accepting transfers and giving balances, but still executes and serves its own
blocks. It saves both proofs in `data/conflict`, and shows its own to every peer, so that the other chain halts too.

A proof by an earlier committee halts a node only if over f of its signers are still validators, by the larger f of the two
committees. Any other is counted and logged, since retired keys may be stolen. If other validators
took over on the other chain, a node compares the block that recorded that chain's first change of its own.

**What cannot be noticed.** If q validators go back together with their notes, while every node that knows more is out
of reach, they go on from there until one returns. That looks like a power cut. It happens if:

- the whole folder is restored, or a snapshot of a volume or machine that holds both `data` and `progress`;
- an old `data` is put on a new machine, or `progress` was removed or could not be written;
- the backup lacks only votes that were not noted yet: those of the last moment before a kill, or of about the last
  second before a power cut.

#### After a choice of one chain

The same keys signed both chains, so the abandoned one's certificates stay valid, and may be in later views than the
chosen one's. The engine would follow those. So naming a block is not enough: the chosen chain must leave all those
views behind (`choice.rs`).

Choice number i names a block, and the chain goes on in view V = i × 2^40. A chain would take 34 years to get there if a
term ended every second.

1. A validator that has committed and executed the named block, and none above it, makes its child: an empty block in
   view V. It syncs that block, and signs *finalize* for it. The block depends only on the choice, so signing again is
   harmless.
2. Validators ask one another for those votes. Any q make an ordinary finalization.
3. Only then does the fence run, and the engine start, from view V or later. No vote up to V counts as lost. A validator
   whose last block is the named one at its start may count its empty journal as whole, until a peer shows a vote above V. For that `progress/`
   must name a vote, in any committee, and none above V, and its disk must have had the chosen block at every start
   with the line (`data/behind-choice` notes one that had not).
   Any other with an empty journal finds c >= V and waits as in step 5. A journal that was
   set aside as old still counts if all the evidence against it is below V, since that may be the other chain's.

From then on **a finalization below view V is ignored, unless it is of the named block.** Earlier blocks are proved by
their children's hashes alone, and so are the snapshots and changes of that time. An ignored proof that conflicts with the node's chain is counted and logged.

- *Nothing of the other chain passes.* All of it was signed before the choice, and so below V.
- *A new fork still halts.* An honest validator with the choice signs nothing below V again, and from V up the test for
  conflicts is as before.
- *Liars cannot make a choice.* It takes q signatures, and an honest validator gives one only for its operator's line.
- *A node on the other chain stops.* The proofs from V up conflict with its own blocks, however far behind it is.
- *No gateway is blamed for a forked lane.* The block in view V gives every lane a new tip, so no later batch shares a
  place with an earlier one.

A client knows only genesis, so the other chain's certificates still convince it. A node without the line follows the
chosen chain, but an old proof halts it.

A node of the other chain can still supply the blocks that both share. Nothing says where the two part, so a gap below
the named block is also filled from the bottom up, for as long as that node's headers match `data/headers`.

#### If the chain cannot go on

`tollway export-state` (`process/last_state.rs`) opens a stopped node's `data`, loads its newest sound snapshot or
genesis, and executes the blocks that follow, from the log or from f + 1 shares in `shares/`. It checks each block against
a finalization, and each state against the root that a later block carries. The last k states have no such root, but follow
from proven blocks, so every node computes the same ones. A change that a block records comes from `data/epochs` or `epochs.json`.
With a `choice` in `node.toml`, it refuses a log that the choice gives up, and takes only the shares that hashes link to the chosen
block or to the log, or that were finalized after the choice. If other shares reach further, it refuses, unless they are above the
chosen block and the chain is shown to have gone on from that.

It stops at the first block that is missing or unproven. It reports any later commit that shows in the log, the vote journal,
`data/headers`, `data/epochs` or a share, except the shares that its blocks show to be of another chain. A node syncs each
commit to the log and the headers before it gives a certificate, so one lost file cannot hide it. A power cut can leave a
block with its header and no proof: the export says that there is a later block, and does not name it. A damaged file of the
log, of the journal or of shares that may prove a later block is refused until it is moved aside.

It cannot include a block that the node saw finalized and had not stored, and says so. Nor can it include one that the
node voted for and never saw finalized, though a lost node may have certified it.
