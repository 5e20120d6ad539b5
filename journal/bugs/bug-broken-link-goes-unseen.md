# With one link down, a rolling restart or a change stopped the chain

Found by the independent test of the core. It broke O5, R12 and E9.

**How it showed.** Validators 0 and 1 could not reach each other. On validator 2 `tollway_validators_voting` was 4, so its operator stopped it, and nothing committed.
The independent test of changes later found the same after a recorded move that had not been carried out: `submit` let a second move through.

**Cause.** A node counted whoever answered it. It could not see the links between others, and a bare quorum needs all of its own.

**Fix.** A new request asks each validator which others answer it. `BrokenLinks` leaves out one end of each broken link, for the metric and for `submit` alike.
A move counts as pending for as long as answers from the old address could still be counted. `voting` is as it was: both ends' votes do count, and a validator withholds its votes while it does not say `voting`.

**Cost.** One short request a second from each node to each validator. A liar can lower the count by one, as it could by saying that it does not vote. Nodes of 0.2.0 answer that they have nothing.

**Tests.** `beside_a_broken_link_no_validator_says_that_the_chain_can_spare_one` and `a_second_move_is_refused_until_the_first_validator_has_moved`.
`known_bug_the_chain_can_spare_a_validator_while_both_ends_of_a_broken_link_say_voting` shows what is open. In it the chain goes on for about 8 s after the stop, until both ends stop saying `voting`.
