# `submit` advised `--force` where there was no risk

Found by the independent tests of changes and of libraries. It exited with 1 where a rival had come first, and refused valid changes while removed validators still ran.

**Cause.** A node gave "it does not follow the newest epoch" as a risk, whichever of the two was behind, and the command asked before it had learnt the epochs.

**Fix.** The command learns the epochs first, and again after a refusal. A node that is behind or cut off says `not_ready`. Nobody is asked about a change of fees or operators, which risks nothing.

**Test.** `a_machine_that_has_not_heard_of_a_rival_is_told_that_it_came_first` and `a_node_that_has_missed_a_change_gives_no_verdict_on_the_next`.

**Cost.** One more fresh read.
