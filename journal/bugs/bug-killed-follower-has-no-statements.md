# A follower that was killed as it made its index never served a statement again

Found by an independent tester. It broke R2.

**How it showed.** The kill fell between the first two files of `data/statements`. At every later start each statement was refused, and the log said `File exists` every 2 s.

**Cause.** That error was taken for a passing refusal of the disk, so the index was opened again and never written afresh.

**Fix.** It counts as damage.

**Cost.** None.

**Test.** `an_index_whose_making_was_cut_short_is_damaged`.
