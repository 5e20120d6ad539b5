# A sender that was left short had its latest expiries paid

Found by the independent tests of fares and of the gateway. A gateway accepted payments out of the order of their expiries, while their sender also spent
through another. Those with most time left were paid. It broke A25.

**Cause.** The queue gave them by expiry, but each batch was sorted back into the order of acceptance, so that one proof covers a request.

**Fix.** After that sort, each signer's transfers fill its places in order of expiry. The same goes for what is forwarded.

**Cost.** One more sort of each batch. Requests of one signer whose expiries interleave need more proofs.

**Test.** `a_sender_that_is_left_short_has_its_earliest_expiries_paid_however_they_were_accepted`.
