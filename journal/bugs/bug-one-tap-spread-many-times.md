# A gateway accepted 8,000 presentations of one tap

Found by the independent test of fares. One request presented one tap under 8,000 ids. All were spread, and one paid a fee. It broke A26.

**Cause.** A gateway did not count the counters and holds that its pending transfers claim.

**Fix.** It carries one transfer for each at a time. A rival is refused as `id_pending`, which clients retry. `tap_used` would be false if the first is never ordered, and
clients of 0.2.0 could not read a new code.

**Cost.** A table entry for each pending tap or capture.

**Test.** `a_gateway_carries_one_presentation_of_a_tap_and_one_capture_of_a_hold`.
