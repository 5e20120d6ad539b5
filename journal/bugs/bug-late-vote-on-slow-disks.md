# On slow disks a vote leaves long after the status has stopped saying `voting`

Found by 5,000 new seeds of the simulation, in seed 900450. It broke the checker's reading of P5.

**How it shows.** Every sync takes about a second. A validator says that it is behind from 32 s to 35 s, and its *notarize* leaves over 2 s into that. The block and its root are right. The plan shows it in 18 of 64 seeds.

**Cause,** by reading. The vote is decided while the validator is current, and waits behind several syncs of its journal.

**Fix.** The status is consulted once more as the vote leaves the journal. If it no longer says `voting`, the vote waits until it does, or until its view is finalized.
To drop the vote would cost the quorum a vote just when every disk is slow. The wait cannot block itself: catching up needs only blocks that are committed already. The checker's bound is unchanged.

**Cost.** One more reading of the node's condition for each vote to notarize, and up to 50 ms beyond the catching up for a vote that waits.

**Test.** `no_vote_leaves_long_after_its_validator_says_that_it_is_behind`, with the plan and the seeds that showed it.
