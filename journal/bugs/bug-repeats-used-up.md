# Twenty addresses used up a gateway's repeats, and held a fare back

Found by the project's own documents. It broke P6.

**How it showed.** An attacker submitted a rider's fare first, and kept it behind its own transfers. With 20 addresses filling the room for repeats, the fare was not ordered in 20 blocks.

**Cause.** A fare got into its owner's flow only if the gateway had room to remember the repeat.

**Fix.** A repeat that cannot be remembered is queued in its caller's flow at once. It is still refused as `overloaded`, so the client asks again, and that queues it again if a block has refused it.

**Cost.** None known. Such entries count against the caller's own share.

**Test.** `a_fare_that_an_attacker_brought_first_is_ordered_though_the_repeats_are_used_up`.
