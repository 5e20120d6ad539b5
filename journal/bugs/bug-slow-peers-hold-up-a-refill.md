# A peer that was down, or a liar that was just in time, held up a wiped validator

Found by independent testers. It broke no promise, since the validator votes as soon as the chain needs it. But it counted among the f for much longer.

**How it showed.** With a peer down, each round that brought nothing took 9 s, and it takes three to give a gap up. With a liar that gave one header after 700 ms, 49,152 headers took 21 s, not 0.5 s.
Computed for four validators, that is six hours for a year's chain.

**Cause.** A fetch that failed waited 4 s for every peer. And a peer was slow only after 800 ms, so one that answered just before kept its share of the requests. The length of its answer hardly mattered:
a whole one after 700 ms costs nearly as much, and so does a block.

**Fix.** Both rules are for history only, and are in `p2p/fetch.rs`. A peer that has said nothing since a request to it timed out is still asked, but waited for only 800 ms. Any word from it, even a late answer,
gives it the full wait again, so a slow holder of the last copy is not lost. And the random order of peers is weighted by how long each has lately taken, so each gets about an equal part of the time, not of the
requests. A useless answer counts as 800 ms.

**Cost.** A gap that only a stopped node could fill is given up after about 11 s, not 30 s, as computed. Near peers serve more of a refill than far ones. A liar that talks and withholds its answers still costs a
fetch that nobody can serve 4 s, since nothing tells it from a slow holder. That delay does not grow with the chain. Speed on a real network was not measured.

**Tests.** `a_round_that_brings_nothing_does_not_wait_for_a_peer_that_is_down` and `a_liar_that_gives_one_header_at_a_time_delays_a_long_refill_only_a_few_times`, both once `known_bug_` tests.
`liars_that_answer_just_in_time_do_not_set_the_pace_of_fetching_history` has liars that are slow only sometimes, and `a_holder_that_is_slow_and_was_taken_for_down_still_supplies_history` guards the shorter wait.
