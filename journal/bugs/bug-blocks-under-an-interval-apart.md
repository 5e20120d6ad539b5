# A term's first block could be less than an interval after its parent

Found by an independent tester. It broke A1.

**How it showed.** The check from outside found such blocks in 14 runs.

**Cause.** Long terms made that exception, so that a new leader could propose at once. The rig's checker asked only that a block be later than its parent.

**Fix.** Every block is an interval after its parent. A new leader sends its cut 75 ms before its block can get a vote, and its bound runs from then. Without that head start, five liars in a row held a payment up for 5.03 s, where the test allows 5. The rig's checker demands the interval.

**Cost.** Each liar in a row that leaves a block costs an interval more. In simulation two `postpone` liars now stop commits for 2.0 s, where the test allowed 1.8 s, and five for 4.1 s. A leader that crashes or
stalls costs what it did.

**Tests.** `a_terms_first_block_is_an_interval_after_its_parent_like_any_other`, `a_new_leaders_bound_runs_from_when_its_first_cut_is_due`, and the checker in every simulation.
