# A statement with `until_height` claimed blocks whose lines it left out

Found by an independent tester. It broke A8.

**How it showed.** An account was paid in blocks 11 and 14. With `until_height=11` its statement had one line, no `next`, and `last_height` 18. A reader that went on from block 19 lost the other line.
Newest first, `first_height` was wrong in the same way.

**Cause.** The page named the whole run of blocks that the index covers.

**Fix.** That end of the run is cut to `until_height`. Both clients only pass the two fields on.

**Cost.** A page with `until_height` no longer shows how far the follower's statements go.

**Test.** `a_statement_claims_no_block_beyond_the_one_that_it_was_to_end_with`.
