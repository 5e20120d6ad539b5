# A fast clock called a live tap expired, and a live hold unknown

Found by the independent record of clients' requests. It broke A4 and R6, and had a capture cancelled.

**Cause.** A gateway gave the admission rule one time: its clock, capped by the transfer's expiry. Taps and holds have deadlines of their own, which that cap did not cover.

**Fix.** The rule takes a range, `BlockTime`. Every deadline has passed only if it is before the earliest time that the chain allows the next block. The clock counts only for what is too far off. A mandate's periods already went by the base block's time.

**Cost.** A tap or a capture whose deadline passes while a block is late is accepted, and then left out.

**Test.** `only_the_chain_ends_a_tap_or_a_hold_however_wrong_the_clock_is`.
