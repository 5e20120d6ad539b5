# Validators that restarted while their name look-ups failed stopped the chain

Found by the independent test of suspected bugs. It broke R13 and R2.

**How it showed.** Two of four restarted on machines with no name service. The others could still look them up, but no block came.

**Cause.** Of two validators only one ever dialed, as their keys say.

**Fix.** A validator that has heard nothing for 5 s from one that should call it dials that one, for 3 s in every 15. It does not dial all the time, since a node turns away a peer that it is dialing.
That left out followers, which validators never dial, and two validators that both lack look-ups. So a node also keeps each name's last addresses in `data/addresses.json`.

**Cost.** Both may dial at once, and lose a round. A small file is written when a name's addresses change. A node that has never looked a name up, or has lost `data/`, still has to be dialed.

**Tests.** `each_validator_in_turn_hears_from_all_after_a_restart_with_no_look_ups` and `a_follower_that_restarts_while_look_ups_fail_or_hang_uses_the_last_addresses`.
