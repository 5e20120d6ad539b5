# A paid order was called `Refused`

**Found by.** The independent test of the clients.

**How it showed.** `Terms.open(owner, None)` was paid by a client that knew its payer's replaced key, and was `Refused` after a restart.

**Cause.** Only the shortest form of a transfer's terms is valid. The order kept the longer one, which naming a key made valid.

**Fix.** `Order::new`, and the call that makes a transfer in each language, shorten the terms. It costs nothing.

**Tests.** `an_order_in_a_longer_form_than_its_terms_need_is_paid`, `test_an_opening_with_no_controller_is_paid_by_every_client`.
