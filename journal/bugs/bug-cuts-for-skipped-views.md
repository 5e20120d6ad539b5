# A leader that had lost its term could still have blocks derived

Found by reading, in the independent test of lying validators. It threatened S1, and was shown only in a unit test.

**Cause.** A node derives the latest cut whose view has begun. When a term ends early, up to 128 of its skipped views count as begun, and their leader could send a cut for each. Four such blocks push an uncommitted, notarized block out of the tree, which could cost the next leader its term.

**Fix.** A cut for a past view is derived only if its parent is of the view before, or if it is one of a term's first two. The engine allows no other.

**Cost.** One more look in the tree for each cut.

**Test.** `a_cut_for_a_view_that_was_skipped_is_not_derived`.
