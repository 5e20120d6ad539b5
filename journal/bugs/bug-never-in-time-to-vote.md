# With blocks of 50 ms and a liar, one validator may vote for no block, and says `voting`

**Fixed,** as the last paragraph but one says. Found by seeds 9401630 and 9403187 of the simulation. The chain goes on, and the validator keeps level with it.

**How it shows.** Links take 15 ms, and a liar shows its batches to only some validators. For over a minute one honest validator sends no vote to notarize. With the first plan 4 seeds of 80 fail, and 5 did at 197c563.

**Its votes count once they are needed,** so `voting` is true. With seeds 5 and 7, every block had three votes from second 4.3 on. Validator 3 was killed at second 8, so that a block needed all the others.
One term ended, the next began within 0.6 s, and about 50 blocks had three votes by second 11. The check that fails asks for more: a vote from every validator, even while none needs it.

**Cause,** in part. A validator that starts behind, as after a restart, never gains the last block. It hears each notarization on time, but has yet to get that block, and the engine drops its vote to notarize and then its vote to finalize.
A block is derived only once its parent is here, and the liar's batches have to be asked for, so it fetched batches for 621 blocks of 1,232. Fetching a block takes two round trips, which is longer than the interval.
With no liar (one seed), or with blocks of 75 ms (two), a restarted validator voted again within about 130 blocks. Why repairing the liar's lane gains nothing on the chain was not found. It resembles [a far node with short blocks](bug-very-far-or-thinly-linked-node-stays-behind.md).

With [the vote guard](../vote-guard.md) that plan showed it in none of 48 seeds, and its test of 240 stopped failing. The bug was only hidden: with one plain restart in place of the plan's eleven faults, six of the first ten seeds show it. That is the plan now.

**Tried.** Asking one more holder every 5 ms in place of 20, and repairing lanes while the node is a commit behind. With each, a validator still missed over 700 blocks in a row in two seeds of four. Neither was kept.

**Fixed** along with the slow returns, where a node began to keep live batches while it catches up, and to fetch under one window. Which of those did it was not isolated. The plan then passed 240 seeds, and the first plan 80.
So did twelve seeds each of eight variants: another victim, links of 20 to 35 ms, and a pause, a cut or a wipe in place of the restart.

**Test.** `every_validator_votes_in_time_for_some_block_of_50_ms_beside_a_liar`.
