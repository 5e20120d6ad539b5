# While a block was open, a node answered as if its slices did not exist

Found by the independent tests of the core, of the rules for money, and of a new user's day. It broke A4, A17, A19 and A26.

**How it showed.** Paid bytes were refused as `insufficient_reserve` or `expiry_too_near`. A card that a slice had emptied was accepted at another gateway. A certified block's slice was `not_found`. `mandate --show` gave a revoked mandate, and `export --through` refused the block of a payment.

**Cause.** The tip had only whole blocks, so each reader had to remember the slice.

**Fix.** [The tip's reserve counts the slice](../slices-in-order.md#the-tips-reserve), and its last whole block is called `whole`. The slice's route denies a height only as the other routes do, and gives a whole block's transfers. The two commands wait for the close.

**Cost.** `mandate --show` takes up to one interval more, as `balance` does.

**Tests.** `a_gateway_answers_in_an_open_block_as_it_does_after_the_close`, `every_route_answers_in_an_open_block_as_it_does_after_the_close`, `every_command_that_reads_takes_in_a_transfer_whose_block_is_open`.
