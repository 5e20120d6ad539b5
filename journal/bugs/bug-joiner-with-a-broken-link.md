# `change` did not see a joiner's broken link or slow clock

The link was found by the independent test of the fixes for second chains and changes, and the clock by reading. Both broke E9.

**How it showed.** One of four validators was down, and a joiner could not reach another, or its clock was an hour slow. `change --add-node` exited with 0 unforced, and the chain stopped at the handover.

**Cause.** Only sitting validators were asked for their links (`node/links.rs`), and a joiner counted once it had the latest block.

**Fix.** The question about a risk asks followers too. Each says which validators answer it, and whether its clock would keep it from voting.

**Cost.** One more short request to each follower for each question. A joiner of 0.2.0 tells neither. A link between two joiners of one change is not seen, since they may first dial each other once it is recorded.

**Tests.** `a_joiner_that_does_not_reach_a_validator_is_refused_while_another_is_down` and `a_joiner_with_a_slow_clock_is_refused_while_a_validator_is_down`.
`known_bug_two_joiners_that_do_not_reach_each_other_are_refused_while_a_validator_is_down` shows what is open.
