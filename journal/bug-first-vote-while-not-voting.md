# A validator that is paused as it joins can cast its first vote while it says that it is not voting

**Open.** Found by seed 9402982 of the simulation. It breaks P5, as the simulation judges it. The vote was for a valid block with the right root, and conflicted with none.

**How it shows.** A wiped validator has caught up and is fetching its history when it is paused for 4 s. On waking it starts its engine, and votes for the proposal that follows its own last block, which the others
have long left behind. Its status has not yet said `voting`. With that plan 14 seeds of 60 fail, and 17 did at 197c563. It has not been shown on real processes.

**Cause,** by reading. The check before the engine starts goes by the finalizations that the node has seen, and after a pause those that show it behind are still unread. Any paused validator may send such a late vote,
but one that was voting before is allowed 2 s for it.

**No fix was tried.** To wait for a quorum's signed heights is not safe as it stands: they count blocks that are not committed, which may need this validator's vote.

**Test.** `known_bug_a_validator_that_is_paused_as_it_joins_casts_no_vote_until_it_says_so`.
