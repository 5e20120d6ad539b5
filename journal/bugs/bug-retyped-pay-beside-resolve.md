# A `pay` that was typed again paid twice beside `resolve`

Found by the independent test of the last fixes. It broke C8, in 0.2.0 too.

**How it showed.** An interrupted `pay` was typed again at a paused gateway. Meanwhile `resolve` finished the first payment through another node. The waiting run then made a new one.

**Cause.** It asked for the fees before it looked for a claim.

**Fix.** It takes a claim that is there at once, and asks for the fees only before it signs anew.

**Test.** `a_run_that_is_typed_again_makes_no_payment_of_its_own_beside_resolve`.
