# A replaced key read the new key's payments, and counted its taps

**Found by** the independent test of the gateway.

**How it showed.** On a private network, bytes that a stolen key signed with a later payment's id got that whole payment, as the id's holder. Its taps were refused as `tap_used` for exactly the
counters that the new card had used.

**Cause.** Look-ups trusted an account's first and previous keys for ever. Admission tests ids and counters before it tests whether a key was replaced, and gateways passed that verdict on.

**Fix.** A key speaks only for transfers that it could have had ordered, and is shown only holders from before its replacement, or the cancel of its own transfer. A private gateway turns its other
refusals into `wrong_key`. Admission is unchanged, so blocks are too. A bound on the expiry alone was not enough: it showed the payments of the first lifetime after the theft.

**What remains.** For one lifetime after the replacement, the old key learns whether a guessed id is taken. An absence in its place would have a transfer in flight paid twice.

**Tests.** `a_private_node_shows_a_replaced_key_nothing_that_a_later_key_paid` and `a_replaced_key_is_told_neither_its_successors_taps_nor_where_its_payments_are`.

**Cost.** On a private network, a transfer that is signed with a key long after its replacement ends as `Unknown`, with `wrong_key`, and not as `Expired`.
