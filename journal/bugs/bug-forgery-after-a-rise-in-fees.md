# After a rise in fees, unsigned bytes told who had paid an order

Found by the independent test of the HTTP API. It broke S7.

**How it showed.** On a private network, a forgery with the old fee limit got `fee_raised`. It got `bad_signature` if its sender had paid with that id, or did not have the key that it named.

**Cause.** A list named the refusals that wait for the signature, and `fee_raised` was not on it. That refusal says nothing of an account by itself, but admission reaches it only after `wrong_key` and `duplicate` have not applied.

**Fix.** The list names the refusals that depend on no account, and all others wait. So a new code is withheld until someone lists it.

**Cost.** A private gateway checks the signature of a transfer whose fee limit is out of date, and counts that as its address's waste.

**Test.** `after_a_rise_in_fees_a_forgery_learns_neither_who_paid_an_id_nor_who_has_a_key`. It fails on 0.2.0's program.
