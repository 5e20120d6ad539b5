# S5 was called kept, though a tap is valid on the next network

Found by the independent test of version 7's rules.

**Cause.** [The fix for uncollected taps](bug-new-genesis-loses-uncollected-taps.md) admits the predecessor's taps on purpose, and the list of promises was not told.

**Fix.** None in the programs. S5 keeps its words, and is marked as overstated. The carried counters refuse a tap that was paid before the export. One that the old network pays after it can be paid on the new one too.

**Test.** `a_tap_that_was_not_collected_outlasts_a_new_genesis_and_none_is_paid_twice` shows the exception.
