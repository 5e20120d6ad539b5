# A follower with little free disk wiped its statements at every sweep

Found by the independent test of version 7's rules, before any release had it.

**How it showed.** With 45 of 400 MB free and a retention of 20 s, the statements were written afresh 4 times in 70 s, and 14% of reads got `not_ready`. With 0.4.0 none did.

**Cause.** [The cure for a full disk](bug-follower-with-statements-stays-full.md) asked only whether the disk had the room that a start wants, however small the sweep.

**Fix.** On such a disk the keys that would go are counted first, at 128 bytes each. The statements are removed only if that exceeds what is free. The 128 is worked out from the two marks' sizes, and not measured.

**Cost.** One more pass over the index before each sweep, on a nearly full disk only. No block is entered meanwhile.

**Tests.** `a_follower_on_a_nearly_full_disk_keeps_its_statements_through_a_sweep_that_fits`, `a_sweep_needs_room_for_the_lines_that_it_deletes_and_no_others`.
