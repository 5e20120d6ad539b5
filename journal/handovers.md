# Changing the validators

Adding, retiring or re-keying a validator took a new genesis. The aim was to do it under load, with no gap between commits over 1 s and no fare lost.

## A handover is a choice of chain

The plan gave each committee an engine that starts again at view 1, with a base added to its views in about 30 places. But the node already had a way to go on from a given
block without the engine: the operators' choice of a chain. So the new validators sign one empty block after the old ones' last, 2^29 views further on, and start their engines from it.

- Views stay bare numbers, and the fence and the guard apply as they are.
- Every validator makes the same block, so signing it again is safe.
- That block starts every lane afresh, so lanes can be renumbered, and nobody can be framed for a fork.
- A conflicting proof by retired keys is reported, and does not halt the node.

The engine's epoch number is the committee's. Without it, a finalization by the old validators could verify under the new ones, if the leaver had not signed and the joiner took its place in the order of keys.

Nodes hand over at different moments, and would disconnect one another for frames of the wrong length and votes of the wrong epoch. Learning each peer's committee by a request fails for a wiped peer, which goes back to
the first. So a later committee's messages carry a trailer. It also tells a node that is behind whom to ask, so a network that never changes polls for nothing.

Validators keep their numbers, and places are used only for lanes and approvals. With places in signed statements, one validator could have been counted twice across a handover.

## Restart the process, or only the seat

| Design | Longest gap between commits | Worst wait |
|---|---|---|
| The process starts itself again | 1.9 s, in a small simulated network | 6.1 s |
| **Only the lanes, engine, fence and lease start again** | 0.70 s | 0.75 s |

The waits, and the second gap, are from 16 validators as processes on one machine, at 2,000 transfers a second, one run each. In the first, one validator was removed. In the second all 16 were
replaced in turn, with 5 down, and all 179,036 transfers were certified. A wiped node then voted within 2 s, and a client paid, each from genesis alone.

A restart also grows with the state. Most of its 6.1 s is probably a rule that every start has: a lane stays shut for a batch's lifetime, 4 s. The second design has five parts, which were not measured apart:

- **A proof that the key has signed nothing in the new committee.** If any round of questions since the process began found the old committee still sitting, the handover came after that start. The validator then skips
  the fence, which waits up to 2 s for silent peers, the guard's two blank terms, and the lane's 4 s. Any other node takes all three.
- **The empty block is dated 1 ms after its parent.** A whole interval would by itself put 1 s between two blocks that hold transfers.
- **The last leader leads again,** since it has just shown that it is up. With f down, a third of handovers would otherwise begin with a failed term.
- **The mempool queues again** whatever it had written or forwarded.
- **Reads and submissions wait** for the new committee's first round, and the old lease lasts meanwhile. They are not refused.

## Faults of the first version

All were found by argument.

| Fault | Now |
|---|---|
| A validator that had voted for its last block B answered "B + 1". Reads need only a state within k of the bound, so a node that had missed the change could have served old balances for ever | It answers with a height that no block has |
| A wiped validator of genesis took reports from later committees. None of their evidence verified, so it saw a new network | Questions about votes and progress are answered only within one committee |
| A wiped joiner takes itself for a follower, and so marked its key as unused | A mark needs the proof above, or an intact journal. `join` marks a new key |
| f + 1 retired keys could sign an absence for a client that had not heard of the handover | The client has a quorum show that its committee is sitting |
| A read that spanned a handover added a leaver's attestation of a balance to a joiner's, so f liars of each committee were enough | Only those of the committee that has begun count |
| After a choice of chains, a node could take a handover from the abandoned one | A boundary must be one that the chosen block commits to, or be recorded after the choice |
| The proposer could give a joiner another vote key or address | The joiner's identity signs both |

For absences, a block later than the expiry looked enough, and costs less. But a real one can be played back long after its signers have retired. So each request that brings an absence costs a proof of freshness,
unless another has been drawn since it began. That leaves keys which retire and are misused while one request is open.

A checkpoint was to be a line in `node.toml`. `epochs.json` already had the boundaries, and only needed a proof that the last had begun. It has the new validators' addresses too.

The first run on real processes found a fault that the simulation had missed. A validator that came back to a checkpoint asked whether its *old* committee had retired, and so sat in the new one as a follower.

Three seeds with k = 0 and holds found another, which stopped the chain. The empty block's root was worked out with a time one interval on, and not with the block's own. One function now gives both.

Seed 145 of `--handovers --fares 2` found a third. A follower finds a transfer absent without asking a quorum, since it signs nothing. But a request could still be open when that node joined, and it then signed.
In the seed, the request was 5.5 s old and the joiner had learnt of its change 6 ms before, so the client did not know its key yet. Now a node signs only if it was a validator when the request began.

## What the tool refuses

A valid change can still stop the chain, stop a node that lacks the version, or lose [history](../docs/design/history.md). None of that can be a rule of validity, since nodes see it differently.
On a private network the status hides who is down, so the tool sends the approved change as a dry run, and gives up if over f of the first 2f + 1 answers name a risk.

## Rolling upgrades

The transport closes a connection that uses a channel which it does not know, so every node registers 32 and reads those that it has. The last carries each node's newest protocol version.
A request of an unknown kind is answered with nothing, and not left to time out.

The second build was this one with a higher newest version and traffic on a spare channel. Among 16 processes at 2,000 transfers a second, 15 were upgraded in turn, and the change was refused for the last. Once it was forced,
that node stopped with its message, and voted again after its upgrade. The fee was then changed too. The longest gap was 0.65 s, and all 139,022 transfers were certified (one run).

## What remains

- **With 5 of 16 telling `scatter-and-vote`, the longest gaps were 2.7 and 3.6 s** in two runs that replaced every validator. No fare was lost. Honest leaders were evicted before the first handover too, with 32 processes
  on 12 cores, so the handovers' own part is not known. Most took 30 to 260 ms at the one node whose log was read, and the slowest 1.1 s. [More was found later](bugs/bug-handover-beside-liars.md).
- A quorum of retired keys can forge a certificate for one of its own heights, even to a client with a checkpoint. Only tying each old block to a new one by hashes would stop that.
- If the leader is the one that leaves, the next may be down, and its term then fails as any would.
- The outside check in `blackbox/` changes only fees.
- The block interval cannot change, since proofs of forks depend on a batch's lifetime.
- A choice's view must be above the handovers', which it is for the first 2,000. After that a node asks for a higher `number`.
