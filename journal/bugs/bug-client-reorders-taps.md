# The client reordered one card's taps until some could never be collected

Found by the independent test of fares. With k = 1, one call got a funded card's taps 1 to 1,000, and about a tenth ended as `tap_used`, unpaid. It broke F11.

**Cause.** Taps beyond the card's window were refused as `tap_too_early`, and each backed off alone. Higher counters were paid meanwhile,
and moved the window past the lower ones.

**Fix.** The client sends no tap while it has one of the same card pending that is 128 or more below it (`submitter/taps.rs`). A tap
that has been declined twice is not waited for, so one that cannot be paid holds up no others.

**Cost.** A tap that a gateway keeps waiting delays those of its card that are a whole window above it. Separate clients still do not know of each other's taps.

**Test.** `a_thousand_taps_of_one_card_are_all_paid_but_one_that_it_cannot_afford`.
