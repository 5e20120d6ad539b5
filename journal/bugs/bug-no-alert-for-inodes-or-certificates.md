# Nothing warned of a certificate's expiry or of the last inodes

Two alerts also missed an event before the first scrape, which broke O9.

**Fix.** There are metrics and alerts for free inodes, for the certificate's expiry and for files that could not be reloaded. `SharesDamaged` and `AbandonedChain` go by the node's uptime too, as three other alerts did.
The expiry comes from the verifier's own error for a date that is past it, so no second parser of certificates is needed. Only the node's own certificate counts, since a chain may carry an old root that clients ignore.

**Tests.** `deploy/prometheus/alerts.test.yml`, and `a_renewed_certificate_is_picked_up_and_a_bad_one_leaves_the_old_in_use`.
