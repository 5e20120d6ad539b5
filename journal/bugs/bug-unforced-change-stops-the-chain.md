# An unforced move or removal stopped the chain

Found by the independent test of changes. `submit` took a move while another validator was down, and a removal while another had a slow clock.

**Cause.** A move was not checked at all, and any answer from a validator counted as a vote.

**Fix.** `missing_voters` in the core counts the sitting committee and the next: validators that say that they are voting, joiners that have the latest block, and nobody who moves. A listed follower of unknown version is a risk to a new protocol version. `submit` needs f + 1 nodes that see no risk, or all that it was given.

**Test.** `a_move_is_refused_while_another_validator_is_down`, `a_removal_is_refused_while_another_validator_answers_and_cannot_vote` and the table in `a_change_needs_a_quorum_that_is_voting_and_stays_where_it_is`.

**Cost.** A check takes half a second more, and a refusal up to three. Among two or three validators every move needs `--force`. A liar that says that it votes [is still counted](bug-liar-says-that-it-votes.md). A joiner's clock [needed another fix](bug-joiner-with-a-broken-link.md).

**A fault in the fix.** The independent retest found that a removed validator that was gone counted as a follower of unknown version, and held back a new one. Leavers are exempt. The test is `a_validator_that_has_left_and_is_gone_does_not_hold_back_a_new_version`.
