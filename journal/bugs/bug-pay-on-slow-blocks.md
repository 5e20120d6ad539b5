# `pay` could not pay where blocks were over 5 s apart

Found by an independent tester. It broke P6 and O1.

**How it showed.** On an idle network with blocks of 8 s, all 8 funded payments expired as `expiry_too_near`.

**Cause.** `pay` gave every transfer at most 15 s, and a gateway wants it to outlive the next block by two intervals.

**Fix.** It gives 15 s or 30 intervals, whichever is longer, within the client's default.

**Cost.** On such a network, a payment without funds takes longer to be refused.

**Test.** `a_payment_outlives_three_blocks_however_slow_they_are`, in `crates/cli/tests/operating/payments.rs`.
