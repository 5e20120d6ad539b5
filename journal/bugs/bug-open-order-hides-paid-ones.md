# One open order made a batch's paid orders `unknown`

Found by the independent test of the clients. It broke C9 and C10.

**How it showed.** A second key paid 20 of 21 orders, and was then replaced. Run again, the batch said `bad_signature` of all 21.

**Cause.** To learn whether to name a key that is no longer the account's, the client tried one order with it named. If that order was open it was refused, and the
client took that for all of the payer's orders.

**Fix.** It then asks whether the account ever had the key, by looking up a transfer that expired in 1970. If so, it names the key in every order.

**Cost.** One more look-up for each payer whose key is wrong. A node may have to fill its index of keys to answer, and after one read's timeout the orders stay `unknown`.

**Tests.** `an_open_order_hides_no_paid_one_on_a_public_network`, `an_open_order_hides_no_paid_one_on_a_private_network`.
