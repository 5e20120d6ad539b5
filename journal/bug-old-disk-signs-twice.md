# A validator on an old disk can sign twice if nobody that reports has its later votes

**Open.** Found in the project's own documents. It breaks R4. No fork follows while that validator and the other faulty ones are at most f.

**How it shows.** A validator's disk is copied, it votes to finalize a view, and no node that later reports hears that vote. It is put back on the copy while
the view is still open, and votes to nullify it. Whoever has both votes can convict it as a liar.

**Cause.** All that a node writes is in `data`, so only its peers can show that the folder is old.

**Why no rule for starting fixes it.** Take validators V, A, B and C. A votes to notarize a block, B times out, and C is out of reach from then on.

1. V crashes before it sees the block, and returns with its disk. C is the only fault, so the chain has to go on. The view can end only if V votes
   to nullify it: the block's leader is C, and B will not notarize it.
2. V and C both notarize the block. V has the notarization, and sends its vote to finalize to C alone. It is then put back on a copy of the disk that it had in 1.

V has the same disk and hears the same from A and B in both. So it either votes to nullify in 2, or stops the chain in 1.

**What was weighed,** none of it built:

| Idea | Why not |
|---|---|
| A counter outside `data` | A node writes only there, and a copy of the machine would put the counter back too |
| Notice a copy by its files' inodes, and fence it | A snapshot of the volume keeps them. And a network that is moved, or whose disks are put back after an accident, would never go on |
| Wait for a later finalization after every start | It is case 1: the chain stops whenever it needs that validator, as after any power cut |
| Have a quorum store each vote's view before the vote is sent | This would work, since A or B would then tell the cases apart. It is another protocol: each of a block's two rounds of votes gains a round trip and a sync, and a certificate that the engine makes with its own unsent vote would have to wait too |

**What to do.** Start a validator on an empty `data` and not on an old copy. An empty one is always noticed.

**Test.** `known_bug_a_validator_on_an_old_disk_never_signs_twice_though_nobody_heard_its_votes` runs real nodes in the simulation, and is expected to fail.
The simulation's seeds excuse such votes (`excuse_open_votes`), and the fence's model has to reach one.
