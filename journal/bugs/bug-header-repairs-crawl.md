# Damaged headers were repaired at one a second, and a failed comparison of chains began again

Found by an independent tester. Neither gave a wrong answer. The second could keep a node from returning (R2).

**How it showed.** After a stretch of `data/headers` was overwritten, the node wrote one of them again each second, and could not serve the rest meanwhile. And a node that follows the hashes from a snapshot
down to its own blocks began again from the top whenever one fetch failed, so with a holder that was only sometimes in reach it never finished.

**Cause.** A damaged header is proved by its child. If that was damaged too, the round failed, and had found only that one. `Conflicts::tie` remembered only a descent that it had finished.

**Fix.** A round that meets a damaged child checks the 1,024 headers above it. `tie` remembers how far a failed descent got, and the next from the same block goes on from there.

**Cost.** None. The end of a damaged stretch is found at 1,024 headers a second. A restart, or another snapshot, still begins the descent again.

**Tests.** `a_long_stretch_of_damaged_headers_is_not_repaired_one_at_a_time` and `headers_that_come_only_now_and_then_still_tie_a_snapshot_to_the_nodes_blocks`.
