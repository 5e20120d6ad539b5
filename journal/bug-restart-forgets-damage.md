# A restart forgot known damage, so a repair seemed to succeed and repaired nothing

Found by an independent tester. It broke O4, O9 and D2.

**How it showed.** A bit flipped in an old block of the only follower, and its status showed the gap. The operator restarted it, to list a further follower that had the block. The gap and its alert were then gone,
though nothing had been fetched. Once the further follower was stopped, no running node had the payment.

**Cause.** Damage was noted only in memory, and a start reads catalogues and not records.

**Fix.** Each height that is found damaged gets an empty file in `data/blocks-damaged`, until it is whole again. A start reads those heights before it serves. A mark proves nothing by itself, so a stale or copied one costs one read.

**Cost.** A new folder in `data/`, which older programs pass over. A start reads each damaged block once. Damage that no read has met is still unknown until one does.

**Test.** `damage_that_was_found_is_still_a_gap_after_a_restart_until_it_is_repaired`.
