# A joiner that could not write its shares was let in, and exited

**Found by** the independent test of the operator's tools, 4 times of 4.

**How it showed.** A follower's `shares` led to a volume that was root's, or not mounted. `change submit` recorded the swap, and the joiner exited at its handover or at its first share.

**Cause.** The start, `doctor` and the follower's report each had their own idea of what a validator needs, and the report looked only at `progress`.

**Fix.** All three call `ensure_fit_for_validator`. For a follower, `doctor` makes its failure a warning.

**Cost.** A validator that cannot write its shares now stops at its start, and not at its next segment. A follower of 0.4.0 still reports only on `progress`.

**Test.** `a_node_that_cannot_write_its_shares_is_no_joiner_and_does_not_start_as_a_validator`.
