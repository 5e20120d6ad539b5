# On slow disks a vote leaves long after the status has stopped saying `voting`

Found by 5,000 new seeds of the simulation, in seed 900450. It breaks the checker's reading of P5, and is open.

**How it shows.** Every sync takes about a second. A validator says that it is behind from 32 s to 35 s, and its *notarize* leaves over 2 s into that. The block and its root are right. The plan shows it in 18 of 64 seeds.

**Cause,** by reading. The vote is decided while the validator is current, and waits behind several syncs of its journal.

**Not fixed.** No fix was tried. Holding back a vote that is already in the journal would cost the quorum a vote just when every disk is slow. The checker's bound is unchanged.

**Test.** `known_bug_no_vote_leaves_long_after_its_validator_says_that_it_is_behind`.
