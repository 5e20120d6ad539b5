# A liar that signed the next height delayed every proof of freshness by a block

Found by an independent tester, from reading. No answer was wrong. It wore at R2, since with blocks seconds apart a proved read could be refused as `not_ready`.

**Cause.** A node stopped listening once the quorum's bound was within a block of an honest validator's height, and then waited for that block. A quick liar could always be in that quorum.
No test saw it, since the rig's `false-freshness` liar changed its height without signing again, and so was only ever ignored.

**Fix.** While the bound is above its last commit, a node listens on for a lower one (`node/sync/surveys.rs`). The rig's liar now signs 0, the next height and the highest, and spoils only one signature in four.

**Cost.** With a validator silent, a proof that has to wait for a commit can come 5 ms later.

**Test.** The case `one too high` of `a_survey_verifies_and_can_be_met_whatever_one_liar_answers`.
