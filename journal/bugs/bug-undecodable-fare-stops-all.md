# One saved fare that did not decode stopped `fares.py` for good

Found by an independent tester. Nothing was paid twice.

**How it showed.** One bit of an open fare's saved bytes was flipped, in the tag of its payee. Every run then ended with a traceback, and charged none of 500 new fares.

**Cause.** The error from decoding it ended the whole run, and it was always in the first batch.

**Fix.** That tap is named, and stays open. The others are charged.

**Cost.** None.

**Test.** `test_a_saved_fare_that_does_not_decode_stops_no_other`.
