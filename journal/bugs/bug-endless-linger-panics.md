# `linger: Duration::MAX` ended a pipeline with no outcomes

**Found by.** The independent test of clients against a lying node, which also tried extreme settings.

**How it showed.** The driver panicked, and none of 50 transfers had an outcome.

**Cause.** The time of the next request overflowed.

**Fix.** The sums saturate, and a time that no clock can hold never comes.

**Test.** `an_endless_linger_still_gives_every_transfer_an_outcome`.
