# A gate opened for cards whose key had been replaced

**Found by.** The independent test of the clients.

**How it showed.** `gate.py`, 50 ms from sound nodes, opened for 60 of 60 blocked cards. A forged order came back `Unknown` in 45 of 60 calls, long before its deadline.

**Cause.** A refusal of a key was held back while the client asked, in about six round trips, whether the key had to be named. And `pay_within` kept the last update, so `Unknown` replaced `Declined`.

**Fix.** A gate always names the key, and reads nothing. Its answer only rises. See [the design](../counting-refusals.md).

**Cost.** A gate's plain payment now has terms.

**Tests.** `a_replaced_key_is_declined_with_no_read_and_its_heir_pays`, `a_forged_order_stays_declined_when_its_retries_and_its_cancel_end_as_unknown`.
