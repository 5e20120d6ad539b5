# Behind an HTTP balancer, one paused validator stopped a client for 30 s

**Found by.** The check of the promises against the known issues.

**How it showed.** No certificate came for 30 s, and funded fares expired.

**Cause.** A lost request shrank the address's window to one row, which the other requests at the paused node filled
until they timed out.

**Fix.** A client with up to three addresses, none with room, sends one row a second as a probe. An answer reopens the
window. Rows that are unanswered after 11 s, while probes are quick, count no longer. Writing them off at the first
quick probe was tried, and made fares expire on slow links, where a small request overtakes a large one.

**Test.** `requests_that_a_paused_node_holds_behind_a_balancer_stop_no_others`.

**Cost and limits.** A whole window that is held still costs about 12 s.
