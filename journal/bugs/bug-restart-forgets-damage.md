# A restart forgot known damage, so a repair seemed to succeed and repaired nothing

Found by an independent tester. It broke O4, O9 and D2.

**How it showed.** A bit flipped in an old block of the only follower, and its status showed the gap. The operator restarted it, to list a further follower that had the block. The gap and its alert were then gone,
though nothing had been fetched. Once the further follower was stopped, no running node had the payment.

**Cause.** Damage was noted only in memory, and a start reads catalogues and not records.

**Fix.** Each height that is found damaged gets an empty file in `data/blocks-damaged`, until it is whole again. A start takes those heights for lost, and the node tries them again in the background, as it does any lost record.

A second tester broke the first version twice. It read each marked block before the node served, which took minutes on bad sectors. And it dropped the marks of a file that could not be opened at that start.

A third broke the second version. Stale marks on the last blocks lowered the end of the history for 2 s, in which validators signed a `choice` that gave those blocks up. A start now reads a marked last block.
And a file did not count as unreadable while it was being tried again, so a slow start still dropped its marks.

**Cost.** A new folder in `data/`, which older programs pass over. A stale or copied mark shows as a gap for about 2 s. Damage that no read has met is still unknown until one does.

**Tests.** `damage_that_was_found_is_still_a_gap_after_a_restart_until_it_is_repaired`, `a_start_reads_no_marked_block_and_a_sound_one_is_soon_back`,
`stale_marks_do_not_hide_the_last_blocks_from_a_start` and `a_file_counts_as_unreadable_while_it_is_tried_again`.
