# On a slow uplink, the Python client's backlog collapsed

Found by an independent tester. It broke C6, P6 and C3.

**How it showed.** At 1 Mbit/s, with 13 s of backlog, 44 of 14,380 fares were paid and the rest were `Unknown`.

**Cause.** Every request left at once, and was copied when late. They shared the link, and none arrived within the 10 s that a node allows for a body.

**Fixes that did not hold.** The first was a window that grew while requests were quick and halved when they were slow, judged against a measured round trip. Testers broke it with a long round trip, with a route that grew longer,
with a minute of light use, which widened it to 32 s of the link, and with a link under 0.3 Mbit/s, on which nothing arrived to narrow it. Each time a window or a round trip outlived what it had been learned from. A rule for each case still failed 42 of 144 cases of a model of the link.

**Fix.** The window is now the rows that arrived in the last 5 s, and 256 more. It remembers nothing older, and uses no round trip. A request leaves it with its node's verdict, when a later one that is no smaller is certified, or after 8 s.
A request's time on the link does not count against its node. Expired rows go last, and their look-ups count in the window.

The model also showed how bad nodes took a slow link. So nodes get requests strictly in turn from the first, and a transfer's further turns go by preference to nodes that have lately brought a certificate.

**Cost.** After 5 s of rest, a burst takes a round trip for each doubling beyond 256 rows. Over a round trip of 0.6 s, 3,000 fares waited up to 5.3 s, where the first fix took 3.0 s. A full slow link holds about 5 s of rows, not 1 s, and a new fare waits behind them.
A node that gives its verdict at the last moment and then nothing can keep a transfer twice as long as a silent one. A new client may send a silent node several requests before the first is late.

**Open.** Both were seen only in the model.

- Where each request takes over 3 s to connect and be answered, the window opens slowly and leaves the link idle for much of the time. With 31 nodes, TLS and a round trip of 1.1 s, part of a backlog of 12 s of the link expires. A longer memory than 5 s would overrun the node's 10 s on the slowest links.
- If the honest nodes have all been late, they get one request at a time for 10 s, and a liar that refuses every row unread gets the rest of a slow link. Fares expired in 2 of 96 runs with that liar.
  `test_known_bug_a_liar_that_refuses_rows_unread_does_not_take_a_slow_link` is one of them, and is expected to fail: with four nodes, 0.25 Mbit/s and a round trip of 0.6 s, 1,501 of 2,765 fares are not paid.
  That link fails with five seeds of six. With any other kind of bad node, and the test's seed, every fare is paid.

**Tests.** `sdk/python/tests/test_links.py` runs the whole client in virtual time, over links of 0.1 to 100 Mbit/s and round trips up to 1.5 s, with four pasts and five kinds of bad node. The first open case is its
`test_known_bug_a_backlog_is_paid_though_every_request_takes_seconds_to_connect`. Also `test_uplink.py`, and in `test_load.py` `test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything`,
`test_what_has_expired_waits_for_what_can_still_be_paid` and `test_the_rows_sent_at_once_follow_how_fast_they_arrive`.
