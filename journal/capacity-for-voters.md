# Capacity goes to validators that vote

**Replaced.** [Liars turned these rules against honest lanes](bugs/bug-liars-vote-to-a-few.md). The code is at `5506e895`.

**Problem.** Among 100 at 90,000/s, the p99 was 2.1 and 2.6 s with 33 killed, and 24 s with 33 telling `scatter,no-votes`. A bare quorum needs the slowest honest machine, which could execute
about 50,000 transfers a block. Silent liars filled blocks to the floor of 75,000, and their budgets still counted. With a third down, the lanes' allowance was still divided by 100.

**Decision.** Each validator marked the others' votes as in time or not, and a majority could suspend the lanes of the worst f. Validity depends on none of them, but for the size of a cut.

## Choices

These were settled by argument at n = 100, and the losers were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Checking votes | None is checked for this. The engine checks those that a quorum needs, and after one bad vote all of that validator's are checked first. | Checking the last third costs a pairing a round, and a valid vote that comes after the quorum helps no more than a forged one. |
| What is in time | 75 ms after the median vote of each step. | After the quorum: liars could wait for the slowest machine and still count. After vote f + 1: liars could vote early and make nearly everyone late. |
| Which steps | Notarize, finalize, and the word that the next view is entered. | Without the third, liars could vote and still make every finalize vote wait for the slowest. |
| Who decides | A majority, from records in frames. | Each node alone: while liars deny their holdings, one honest node's doubt would stop a lane, and a slow validator would never learn that it should forward. |
| How many | The worst f. A late vote that completed the quorum counts for more than none. | All that are late: with a third down, the slow honest ones would lose their lanes too, for no gain. |
| What a silent lane gets | Nothing, after one block's warning. | One batch a block, as a prototype had: 33 lanes of 150 add 11% to a machine that has 10% to spare. |
| An equal part | The floor over the lanes that share it: 1,119 with 33 out, for a mean demand of 672. | The floor over n, 750: honest lanes would be 90% full, and an onset's backlog would take a dozen blocks. Liars that vote gain at most 2,500 a block by the larger part. |
| Room beside junk | The leader derives, adds what was refused, and derives again. | Scaling by the refused part: liars put junk first and paid transfers behind it, the longer cut is overfull, and they pay nothing. |

## Measured

All in [the small model](runs/small-model.md). Among 100 the network still collapsed when a needed machine could not execute the honest load.

First, three alternating pairs on 32 quiet cores without IFMA, each with a new seed and a clean audit.
`scatter-and-vote` ran for 40 s and `crash` for 48. The slow validators executed a calm block in 303 to 324 ms, where the steal was fitted to give 450 before the node became faster.

| ms | Before, `6c94f164` | After, `cc5d0b5a` |
|---|---|---|
| `scatter-and-vote`: p99 from second 10 | 17,951; 14,951; 17,327 | 798; 847; **1,808** |
| Its longest wait | 21,807; 18,287; 20,335 | 1,946; 2,737; **5,303** |
| `crash`: p99 while they are down | 1,241; 1,347; 1,574 | **1,101; 1,269; 1,243** |
| Its p99 from 3 s after the failure | 1,228; 1,302; 1,311 | **1,079; 1,057; 1,077** |

Bold misses its target. We did not find why the third attack was worse. Single audited runs with IFMA gave 782 for `scatter`, 788 for `scatter-and-vote` and 1,172 for `crash`.

On the way, before signatures were shared and intake stopped waiting for a quorum, single runs without an audit gave 829 for `scatter`, 1,631 and 1,651 for `scatter-and-vote`, and 1,256 for the crash, against 1,384
without these rules. So **these rules alone did not stop the adapted attack.** The voting liar still had about 1,100 transfers a second ordered, and the slow validator had no time for them.
The rules were not timed one at a time.

**The crash still misses.** In one run the slow validators never waited for execution, but 6% of the load was still forwarded, and a commit took 262 ms. The first three seconds had a p99 of 1.8 to 2.5 s, so the backlog
does not drain at once either. We guess that the rest is their stalls of up to 240 ms, which a transfer can meet at its gateway, as it becomes ready, and at each of three steps of voting. Not built: calling a batch
ready once a majority holds it, counting only lanes that are not suspended; and a larger first block after a gap.

**Why the rate stopped an eighth below the median budget** is not settled. Blocks go by the 34th lowest budget, not the median, and in that run 31 to 39 validators reported less than the floor, which is
what committed. A validator slower than the blocks falls ever further behind and reports next to nothing. One that is only just behind counts the block that it is executing in full, which halves its report for
a while. `tollway_capacity_transfers` leaves the backlog out, so its 34th lowest value under overload would tell the two causes apart.

## What it costs

- **A lying leader may keep each lane to 1/n of the floor.** Voters can no longer demand a block of the floor's size, since liars can tell the leader alone that they can execute nothing.
  With f allies a leader could already do that by padding. Now it needs none.
- **A liar keeps its lane by voting to only 17 of the 67 honest validators,** since 50 reports are no majority. Going by f + 1 reports would let the liars and one honest validator suspend anyone.
  Not built: keeping the majority for the lane, and discounting a validator's budget at f + 1 reports.
- **Liars that vote and report no capacity** leave only equal parts, if one honest validator is late. The lanes still share the whole floor, by forwarding.

## What no rule for sharing can cure

If all 33 vote and pay for their equal parts, blocks hold 70,000, and a machine that executes 50,000 falls behind by 0.4 s each second. When they then fall silent, the chain waits for it. Their transfers
cannot be told from customers', and a budget that obeyed the slowest validator would let one liar set it. Arrears only make that attack rare. So the floor is a requirement, and `BelowFloor` says who misses it.
