# In an outage, Python's `deliver` said `Unknown` of a paid transfer

Found by an independent tester. The outcome was safe, but the fare stayed open.

**How it showed.** A transfer was paid, and two of four validators were killed. Delivering the same bytes again gave `Unknown`, though `resolve` got the certificate at once.

**Cause.** Only `duplicate`, `expired` and `fee_limit_too_low` led to a look-up. A node without a quorum refuses a whole submission as `not_ready`.

**Fix.** After that refusal, the transfers that have expired by the client's clock are looked up at the same node, much as in Rust. The others go on to the next node at once. Each turn still begins with a submission, so a fast clock stops no payment.

**Cost.** In an outage, an expired transfer takes two requests a turn, and the second may take seconds if it is unpaid.

**Test.** `test_a_paid_transfer_is_found_at_a_node_that_takes_no_submissions`, in `sdk/python/tests/test_liars.py`.
