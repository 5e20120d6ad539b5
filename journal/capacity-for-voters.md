# Capacity goes to validators that vote

**Problem.** Among 100 at 90,000/s, the p99 was 2.1 and 2.6 s with 33 killed, and 24 s with 33 telling `scatter,no-votes`. A bare quorum needs the slowest honest machine, which could execute
about 50,000 transfers a block. Silent liars filled blocks to the floor of 75,000, and their budgets still counted. With a third down, the lanes' allowance was still divided by 100.

**Decision.** [docs/lanes.md](../docs/lanes.md#who-shares-a-block) has the rules. Validity depends on none of them, but for the size of a cut.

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

## What it costs

- **A lying leader may keep each lane to 1/n of the floor.** Voters can no longer demand a block of the floor's size, since liars can tell the leader alone that they can execute nothing.
  With f allies a leader could already do that by padding. Now it needs none.
- **Liars that vote and report no capacity** leave only equal parts, if one honest validator is late. The lanes still share the whole floor, by forwarding.

## What no rule for sharing can cure

If all 33 vote and pay for their equal parts, blocks hold 70,000, and a machine that executes 50,000 falls behind by 0.4 s each second. When they then fall silent, the chain waits for it. Their transfers
cannot be told from customers', and a budget that obeyed the slowest validator would let one liar set it. Arrears only make that attack rare. So the floor is a requirement, and `BelowFloor` says who misses it.
