# Making slices quick among 100

**Problem.** [As first built](slices.md#among-100), slices gave a p50 of 295 ms and a p99 of 543 among 100 at 90,000 a second. The goal is 120 and 200.

## A policy that measures nothing

The leader used to go by its last three commits. Above 125 ms it stopped overlapping views, and above 250 it cut no slices. The network sat at 145, so the gap before each close was 192 ms.

Now it cuts each slice once that is due and the last is notarized, until the block's time. At most two views are open. So no gap is longer than a view's first round, and slow views thin the slices out by themselves.
The close may come up to that much after its date, which moves no date. One condition is left: the newest final view must be under an interval old. Past that, slices gain nothing and hold up the closes.

**Wrong guess.** The first condition was that the view two before be final. With a second round of 500 ms that still cut a useless slice in every other block, and a fare expired beside a disk of 2 s and a liar that never finalizes.

## The parent's proof is for the second vote

A block's first slice got no vote until its parent was committed, so the gap after each close was a whole commit. That rule keeps a slice from being the only proof of a block, and only a finalization could make it so.
Now a slice is *saved* once it and its parent's proof are on disk. The vote to finalize waits for that, or for a majority's word of it, as it does for a block. The margin of lost disks is the same.

| Way | The longest wait, where a first round takes N and a commit C | |
|---|---|---|
| The leader waits for the commit | 2 C | As first built |
| It cuts early, and voters wait to notarize | 2 C less about 18 ms | The leader's own vote has to wait too, and the others wait for that |
| **Voters wait to finalize** | N + C | Built |
| They leave the view, and refuse only the signature | N + C | The engine would ask for it again after a restart, with no check |

**What it costs.** A validator now stays in a notarized view until it has the parent's finalization, which the engine sends only once. So after half an interval it asks its peers. Whoever has left that view has the proof, or has heard a majority that do.
If no honest validator has it, none has left, and they end the term. So a close that no quorum finalizes costs a term, where it used to be committed by the next block.

## A lane may pass its equal part

A slice took no lane past its equal part, 750 transfers among 100. But clients prefer the quickest gateways, and a busier lane then waited for the close.
Slice j now takes a lane further while the block stays within j eighths of the budget. All slices together leave an eighth for the close, which serves the lanes that have had least.

So the first full block of a flood may be unfair to a lane that fills late in it. No slice follows a full block, so the next is fair. Voters excuse that one block, or they would evict an honest leader.
A lying leader gains one interval against a lane, and only by filling a block after one that was not full.
