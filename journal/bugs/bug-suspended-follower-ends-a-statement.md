# A follower that woke from a suspension ended a stale statement

Found by the independent test of the public interfaces. It broke A8.

**How it showed.** A request that waited for the machine to wake got no lines and no `next`, 40 s after a payment.

**Cause.** Whether a statement may end rested on the lease, which goes by the monotonic clock. Linux leaves a suspension out of that.

**Fix.** A page that depends on where the chain ends takes a round of questions to a quorum, as a balance does. If that shows the node to be behind, its statements
must first reach that height.

**Cost.** One round trip for such a page. One whose `until_height` is covered needs none.

**Test.** `a_follower_that_wakes_ends_no_statement_without_the_payments_that_it_slept_through`.
