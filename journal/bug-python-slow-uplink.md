# On a slow uplink, the Python client's backlog collapsed

Found by an independent tester. It broke C6, P6 and C3.

**How it showed.** At 1 Mbit/s, with 13 s of backlog, 44 of 14,380 fares were paid and the rest were `Unknown`.

**Cause.** Every request left at once, and was copied when late. They shared the link, and none arrived within the 10 s that a node allows for a body.

**Fix.** The client keeps a window of rows that nodes have not acknowledged. It begins at one request, grows while they arrive within half a second, and halves when one takes over a second.
A request's time on the link does not count against its node.

An independent tester broke the first fix twice. A round trip of 0.6 s was taken for a queue, so the window shrank for good: those times now grow with the nodes' quickest answers to requests of a few rows. And after a long outage
the expired rows used the link until the live ones expired too: they now go last, and their look-ups count in the window.

Another tester broke it three more ways:

- Below about 0.3 Mbit/s a new client paid nothing. Only an arrival narrowed the window, and none came. A request that is overdue now narrows it to what the link carried meanwhile.
- A minute of light use widened the window to 32 s of the link, and the next backlog collapsed. It now grows only while it is over half full.
- After a change to a longer route it stuck at 64 rows, since the round trip was never measured again. It now is, once no request has been quick for 3 s at that width, or for 15 s at any.

**Cost.** A large request to a silent node narrows the window too, for a few round trips. A new client's first burst takes a few round trips to reach its full rate.

**Tests.** `test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything`, `test_what_has_expired_waits_for_what_can_still_be_paid` and `test_the_rows_sent_at_once_follow_how_fast_they_arrive`, in `sdk/python/tests/test_load.py`, and all of `test_uplink.py`.
