# A new genesis loses every tap that was not collected

Found in the project's own record.

**Cause.** A card signs its tap for one network, and the new one has another id.

**Open.** No fix was built. Genesis would have to name the old network, and every check of a tap's signature take either id for 7 days. The carried counters would keep a tap from being paid twice.

**Test.** `known_bug_a_tap_that_was_not_collected_outlasts_a_new_genesis`.
