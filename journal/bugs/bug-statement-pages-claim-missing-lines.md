# A statement's pages claimed blocks whose lines no page had

Found by an independent tester. It broke A8, with no fault.

**How it showed.** A payment landed between two pages that were read newest first. The later pages claimed its block, and no page had its line.
And when the pages came from two followers, one with a `retention`, the other's pages claimed every block from 1, though the reading had 7 lines of 17.

**Cause.** Each page claimed all that its follower covered at that moment, and so spoke for pages that were read at another time or from another follower.

**Fix.** A page claims only the blocks from its own `height` to that of its `next`. Cutting at the start alone would not do: the first page would still claim blocks
that the next follower has pruned, or has not reached. The block of a `next` is shared by two pages, and a follower that lacks it refuses the cursor.
To answer `pruned` at a follower's oldest block was not chosen, since a follower with a `retention` could then never end a statement newest first.

**Cost.** One page of several no longer shows how far the follower's statements go. A reading covers the blocks from its pages' lowest `first_height` to their highest `last_height`.
Two waits relied on the old claim. That of `operating/history.rs` now wants claims that join up from block 1, and `filled` in `nemesis.py` asks about an account with no lines. The checkers are unchanged.

**Test.** `pages_from_indexes_of_different_blocks_claim_only_blocks_whose_lines_they_have`.
