# A validator that was paused as it joined cast its first vote while it said that it was not voting

Found by seed 9402982 of the simulation. It broke P5, as the simulation judges it. The vote was for a valid block with the right root, and conflicted with none.

**How it showed.** A wiped validator had caught up and was fetching its history when it was paused for 4 s. On waking it started its engine, and voted for the proposal that followed its own last block, which the others
had long left behind. With that plan 14 seeds of 60 failed.

**Cause.** The check before the engine starts goes by the finalizations that the node has seen, and after a pause those that show it behind are still unread.

**Fix.** If its last block is over two intervals old once its history is back, a validator reads on for half a second, and then catches up with what it has heard. None of those 60 seeds fails now.
Of 180 other runs, with the pause at six moments, 12 failed before and none does. It cannot wait for a quorum's signed heights: they count blocks that are not committed, which may need its vote.
A pause in the instant between the last check and the vote still makes that vote late, as it does any validator's.

**Cost.** A validator that has lost data joins half a second later, if the chain stands still or its blocks are slow.

**Test.** `a_validator_that_is_paused_as_it_joins_casts_no_vote_until_it_says_so`.
