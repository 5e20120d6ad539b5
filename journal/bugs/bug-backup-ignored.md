# A backup that was copied into a used data folder was partly ignored, and kept blocks were called pruned

Found by an outside tester. It broke O4 and D2.

**How it showed.** After `cp -a` of a backup into a follower's new `data/`, whole files of it were a gap, and nothing said so. Separately, once `first_height` had given up a gap,
the last k blocks below it were `pruned` for the block and the feed, though their transfers were served.

**Cause.** Of two files with one number only one was loaded, since an address has only the number. And a block's answer needed the block k above it, which carries its root.

**Fix.** Both files are loaded, the second under another number in memory. A block whose carrier was given up is served without `state_root`, and the accounts that it opened are
numbered by counting the openings since its base.

A lead, seen once in nine runs: filling a gap does not compare headers that are stored already, so it can join the true chain onto another chain's blocks below. The other check stopped the node in all 12 runs, and no wrong answer was seen.

**Cost.** None known.

**Tests.** `a_backup_that_is_copied_into_a_used_log_is_read_whole`, and the end of `a_follower_fetches_what_lies_below_blocks_that_no_node_has`.
