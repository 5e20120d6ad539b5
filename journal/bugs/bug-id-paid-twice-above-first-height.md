# One id was paid twice just above `history.first_height`

**Found by** the independent test of suspected faults.

**How it showed.** Validators that had kept under two lifetimes of blocks were given a `first_height`. An id that was paid just below it was signed again, to
expire less than a lifetime later, and was paid again.

**Cause.** So that such a network can start, the ids of the lost blocks were taken to be free one lifetime early.

**Fix.** The live ids note until when a lost block may hold one. The reserve gives no verdict on a transfer that it would otherwise admit and that such an id could
keep out. So gateways say `not_ready`, and validators vote for no block with it. A refusal would be a verdict, which a node that has the blocks need not share.

**Test.** `no_transfer_is_ordered_whose_id_a_block_that_was_given_up_may_hold`.

**Cost.** Transfers that expire within two longest lifetimes after block `first_height` are not ordered. If a validator without the setting spreads one, those with it
[leave its lane out](bug-validators-differ-in-first-height.md) until it expires. Neither can happen once that block is two lifetimes old.
