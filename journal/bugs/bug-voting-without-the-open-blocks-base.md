# A validator said `voting` without the state that the open block needs

Found by the black-box check, once, after a restart. It broke P5. No vote or read was wrong.

**Cause.** The status compared the executed height with whole blocks only. A client may hold a certificate from a slice of the next block, and the validator was then k + 1 blocks behind that.

**Fix.** An open block counts as committed in that comparison.

**Cost.** A validator that executes too slowly stops saying `voting` up to seven eighths of an interval sooner. It could not have voted for that block.

**Test.** `a_validator_says_that_it_votes_only_with_the_state_that_the_open_block_needs`. It stalls execution, which shows the fault in every run, where a restart seldom does.
