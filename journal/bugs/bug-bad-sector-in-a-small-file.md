# One bad sector in the proof of the first block, or in the copy of the last vote, stopped every start

Found by an independent tester. It broke R1 and R2.

**How it showed.** Reads of the contents of `data/first-block/proof` or `data/last-vote/vote` failed with an I/O error. The node exited at every start, and for the second file it blamed the journal of votes, which was sound.

**Cause.** Such a file was removed if its header could not be read, but not if its contents could not.

**Fix.** Both are treated alike. The proof is fetched again, and the copy is written at the next vote.

**Cost.** An error that would have passed costs the file too. Without the copy, a journal that has lost its end in the same start can be noticed only by peers.

**Test.** `a_small_file_on_a_bad_sector_is_done_without`.
