# A card's later taps strand an earlier one

Found in the project's own record, and shown by the independent test of suspected bugs. F11 states the window.

**How it showed.** Two taps of 1, with the counters 128 and 256, made an uncollected tap of 5,000 `tap_used`.

**Cause.** A profile remembers only the 128 counters up to the highest that is paid.

**Open.** No fix was built. A window that moves only with time would have to remember every counter for 7 days, or refuse a card's 129th tap of a week. A holder could still use one counter twice.

**Test.** `known_bug_a_tap_can_be_collected_whatever_its_card_signs_afterwards`.
