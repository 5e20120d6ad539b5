# `fares.py` closed a paid fare as refused, if its saved bytes were damaged

Found by an independent tester. It broke C5.

**How it showed.** One bit of a paid fare with no verdict yet made its amount 0. The next run recorded `zero_amount` and exited with 0, though the rider had been charged.

**Cause.** A refusal is about the bytes that were sent, and those were no longer what had been signed.

**Fix.** A refusal closes a fare only if its signature is still the rider's. Otherwise the fare stays open.

**Cost.** None.

**Test.** `test_a_fare_whose_saved_bytes_are_damaged_stays_open`, in `sdk/python/tests/test_examples.py`.
