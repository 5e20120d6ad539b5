# Validators that restarted while their name look-ups failed stopped the chain

Found by the independent test of suspected bugs. It broke R13 and R2.

**How it showed.** Two of four restarted on machines with no name service. The others could still look them up, but no block came.

**Cause.** Of two validators only one ever dialed, as their keys say.

**Fix.** A validator that has heard nothing for 5 s from one that should call it dials that one, for 3 s in every 15. It does not dial all the time, since a node turns away a peer that it is dialing.

**Cost.** Both may dial at once, and lose a round. A follower with no look-ups still waits for them, since validators dial none. Addresses are not saved, so neither do two such validators reach each other.

**Test.** `each_validator_in_turn_hears_from_all_after_a_restart_with_no_look_ups`.
