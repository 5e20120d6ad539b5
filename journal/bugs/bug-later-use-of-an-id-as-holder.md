# A liar could call a paid transfer a duplicate of a later one

Found by reading the client. It broke A4.

**Cause.** An id is free again a lifetime after its transfer expires. The client checked that a holder had not expired too early, and not that it came in time. So if a sender used an id again, one lying node could
show the later use as the holder for the earlier one, which was paid. Cancels made that worse: if the later use was a cancel, `tollway cancel` called the payment unpaid.

**Fix.** The holder's block must be dated no later than the row's expiry. An honest node looks in no later block. A bound on the holder's expiry would not do for blocks of 0.1.0, where an id was free as soon as it expired.

**Test.** `a_use_of_the_id_after_a_transfer_has_expired_makes_no_duplicate_of_it`.
