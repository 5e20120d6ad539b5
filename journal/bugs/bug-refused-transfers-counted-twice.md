# Refused transfers were counted again after a failed view

Found by a run of CI, in which `the_same_bytes_sent_to_every_gateway_are_spread_at_most_once_by_each…` counted 47,000 refusals for 11,320 ordered transfers.

**Cause.** `tollway_refused_transfers_total` rose whenever a block was derived. If that view failed, the next cut named the same batches, and they counted again.

**Fix.** The count waits for the block's commit. The test is unchanged.

**Test.** That one, which shows it only if views fail. With two random validators paused again and again for 0.3 to 0.8 s, it passed its bound in 4 of 16 runs before the fix, and in 18 of 18 after it.
