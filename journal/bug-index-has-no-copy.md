# One flipped bit in a backup's index could cost all of it

Found by the independent test of the operator's tools. It broke D10 and D13.

**How it showed.** In a folder, 150 of 200 random flips made `restore` restore nothing. After one in a part's hash, `backup` said that the node had no sound copy of a sound file.

**Cause.** A folder had one copy of the index. A bucket has a second, under its number.

**Fix.** A folder has `tollway-backup-copy.json` too, which is read when the index is damaged.

**Cost.** One more synced file a run.

**Test.** `rot_anywhere_in_the_index_of_a_folder_costs_nothing`.
