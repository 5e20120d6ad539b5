# A validator on an old disk can sign twice if nobody that reports has its later votes

**Fixed** by [the vote guard](../vote-guard.md), which gives up the second assumption below, for *finalize* alone. The rest of this page is as it was before that. Found in the project's own documents. It broke R4. No fork follows while that validator and the other faulty ones are at most f.

**How it shows.** A validator's disk is copied, it votes to finalize a view, and no node that later reports hears that vote. It is put back on the copy while
the view is still open, and votes to nullify it. Whoever has both votes can convict it as a liar.

**Cause.** All that a node writes is in `data`, so only its peers can show that the folder is old.

**Why no rule for starting fixes it.** With the engine's votes, each sent as soon as its own disk has it, R2 and R4 cannot both hold. Take validators V, A, B and C. A leads view v, and proposes a block. B does not get it in time, and votes to nullify v.
The engine never notarizes in a view that it has voted to nullify. C votes to notarize, that vote reaches only V, and C crashes. V's disk just before that vote arrives is D.

1. **V crashes before it reads C's vote,** and returns with its own disk, D. C never returns. That is the only fault, so by R2 the chain has to go on. The block can get only the votes of A and V, so v can
   end only by a nullification, which needs A, B and V. So V votes to nullify v, after some finite time T.
2. **V reads C's vote.** With A's and its own it has a notarization, and it votes to finalize v. Nothing that it sends from then on reaches A or B. It crashes, and is put back on D. C stays down for longer than T, and
   then returns with its disk. V is the only fault, since any number may crash and come back.

Until T, V has the same disk in both runs and hears the same from A and B, whose own states are the same too. So whatever its rule, it votes to nullify in 2 as well, which breaks R4.
Waiting longer only raises T, and neither run has a liar.

A second developer has checked this, looking for a way out, and found it sound. Three details make it complete. V crashes at the same moment in both runs, so that A and B see no difference.
In run 2 C need not even be down: it is enough that its messages take longer than T, which no node can tell from a crash. And a rule that tosses coins does no better, since it tosses the same ones in both runs.
It shows that no rule for *starting* can keep both promises. It does not show that no protocol can.

The argument assumes three things, and a fix has to give up one:

- *All of V's memory is in what was put back.* A counter in hardware would tell the runs apart.
- *V may send a vote before any other node has stored that it will.* See the last row below.
- *The engine's votes.* If B could still notarize, four validators could finish the block. Seven could not: let a lying leader give two blocks to two honest validators each, and then fall silent. With
  C down neither block can get five votes, so V has to nullify. Yet with C's vote and its own, V may have seen one notarized. That is two faults in each run, so only a new kind of vote would do.

**What was weighed,** none of it built:

| Idea | Why not |
|---|---|
| A counter outside `data` | A node writes only there, and a copy of the machine would put the counter back too |
| Notice a copy by its files' inodes, and fence it | A snapshot of the volume keeps them. And a network that is moved, or whose disks are put back after an accident, would never go on |
| Wait for a later finalization after every start | It is case 1: the chain stops whenever it needs that validator, as after any power cut |
| The same, unless the chain then stands still | It would help only while the others can go on without V. Run 2 is unchanged, and every restart would cost up to three blocks |
| Have a quorum store each vote before it is sent | This would work, since A or B would then tell the runs apart. It is another protocol. A block's two rounds of votes would each take three message delays and two syncs, for one of each today, and three times the messages. Each node would store every validator's votes, and a certificate with an unsent vote in it would have to wait too. A key's [first start](bug-late-starter-stops-the-chain.md) is protected in this way, since it happens once |

**What to do.** Start a validator on an empty `data` and not on an old copy. An empty one is always noticed.

**Test.** `known_bug_a_validator_on_an_old_disk_never_signs_twice_though_nobody_heard_its_votes` runs real nodes in the simulation, and is expected to fail.
The simulation's seeds excuse such votes only if the loss went unnoticed amid other faults (`blind_spot.rs`), and the fence's model has to reach one.
