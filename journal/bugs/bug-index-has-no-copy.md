# One flipped bit in a backup's index could cost all of it

Found by the independent test of the operator's tools. It broke D10 and D13.

**How it showed.** In a folder, 150 of 200 random flips made `restore` restore nothing. After one in a part's hash, `backup` said that the node had no sound copy of a sound file.

**Cause.** A folder had one copy of the index. A bucket has a second, under its number.

**Fix.** A folder has `tollway-backup-copy.json` too, which is read when the index is damaged.

**Cost.** One more synced file a run.

**Test.** `rot_anywhere_in_the_index_of_a_folder_costs_nothing`.

**The same mistake elsewhere.** The copy is read too when the index is lost or unreadable. An index that 0.2.0 wrote has no copy, and after a flip in a part's hash `backup` deleted that part as unused. Both commands now take a stored part whose hash shares a half with the rotten one. Rot that breaks the syntax of such an index still has to be mended by hand, until one `backup` has written the copy. The tests are `the_copy_stands_in_for_an_index_that_is_unreadable_or_lost` and `a_hash_that_has_rotted_in_an_index_without_a_copy_loses_no_part`.
