# A settled transfer was briefly unknown while its id was used again

Found by an outside tester. It broke A5.

**How it showed.** 17 to 38 of 47,000 answers about settled transfers were `unknown`, each as the block that used the id again was committed.

**Cause.** The live ids gave only the latest use of an id. They are a moment ahead of the tip, by which the earlier use had not expired, so the disk was not searched.

**Fix.** A status and a look-up ask the live ids for the use with their expiry.

**Cost.** None.

**Tests.** `a_transfer_is_still_found_while_a_block_that_uses_its_id_again_is_being_committed`.
