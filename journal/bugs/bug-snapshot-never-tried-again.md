# A snapshot whose read failed at the start was never tried again

Found by the independent test of the core. It broke R2. Validators that had pruned began from genesis, and the chain stood still until someone restarted them.

**Cause.** A snapshot was passed over on any error, and nothing took it back.

**Fix.** Whenever no peer supplies the blocks or a snapshot that a node needs, it reads those that it passed over again, and starts from the newest that is sound.

**Cost.** A node that is stuck reads a damaged snapshot again at each try.

**Test.** `snapshots_that_were_unreadable_at_the_start_are_tried_again`.
