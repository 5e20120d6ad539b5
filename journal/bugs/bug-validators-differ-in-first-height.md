# Validators that differed in `history.first_height` could not agree

Found by reading, with [the fix of ids near that block](bug-id-paid-twice-above-first-height.md), and then shown in the simulation. It broke R2.

**How it showed.** Two of four validators had the setting. One of the others took a transfer whose id a block below it might hold, and nothing was paid until that transfer expired. A liar could have spread one too.

**Cause.** Every leader named the batch in its cut. A validator with the setting has no verdict on that transfer, so it could neither vote for such a block nor derive its own.

**Fix.** A leader ends each lane before a batch on which it may have no verdict. Every validator can derive the rest.

**Cost.** That lane waits, and its batches are still owed, so leaders are evicted more often until the transfer expires. None of this can happen once the block is two lifetimes old, and then no transfer is read for it.

**Test.** `payments_go_on_while_validators_differ_in_the_blocks_that_they_have_given_up`.
