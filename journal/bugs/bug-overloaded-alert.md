# The `Overloaded` alert missed the HTTP server's refusals

Found by an outside tester. It broke O9.

**How it showed.** With `body_bytes` used up, 20 submissions of 20 were refused as overloaded, and the alert's counter stayed at 0.

**Cause.** Only the mempool's refusals were counted there.

**Fix.** Submissions that the server's bounds refuse are counted too. The rows of an unread body are estimated from its length. The alert also fires when connections or open requests, whose contents are unknown,
are turned away more than once a second.

**Cost.** None.

**Tests.** `submissions_that_the_servers_bounds_refuse_count_as_overloaded`, and `deploy/prometheus/alerts.test.yml`.
