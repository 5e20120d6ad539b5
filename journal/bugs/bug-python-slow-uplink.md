# On a slow uplink, the Python client's backlog collapsed

**Closed.** Python now uses [the Rust client](../one-engine.md), where the tests of what is called open below pass. The rest of this page is about the client that it replaced.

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

**Two more causes,** both seen only in the model.

- An idle connection was closed after 5 s. With 31 nodes in turn, every request paid for a new one, and at a round trip of 1.1 s the window opened too slowly. With over 12 nodes, connections are now kept longer, up to 12 s.
  At first it was 45 s. A tester showed that a fare then expired on connections that a router had forgotten (`test_a_fare_is_paid_after_a_router_has_forgotten_the_idle_connections`). With many nodes those can still cost 12 s.
- Once the honest nodes had all been late, they got one request at a time, and a liar that refused every row unread got the rest of the link: 1,501 of 2,765 fares were not paid.
  That rule now holds only for a node that gave no verdict, and not if most gave none, since then it is the link that is slow. While most nodes are late, a certificate also ends a node's avoidance.
  An unread refusal still widens the window, but no fare expired in 204 runs with such liars. Before, 3 of 108 runs failed.

**Open.** Two cases, again only in the model.

- A new client with 100 nodes still connects anew for each of its first 100 requests. At 1 Mbit/s and a round trip of 1.1 s, over half of a backlog of 12 s of the link expires. List fewer nodes on such a link.
  A longer memory than 5 s would overrun the node's 10 s on the slowest links. Leaving the time to connect out of that memory was not tried.
- If a link turns slow within 5 s of carrying much, the window is too wide, and all that is sent is lost after the node's 10 s. A third of a backlog of 22 s of the link then expired, and none of one of 12 s. No fix was tried: the client learns of the change only by waiting.

**Tests.** `sdk/python/tests/test_links.py` runs the whole client in virtual time, over links of 0.1 to 100 Mbit/s and round trips up to 1.5 s, with four pasts and five kinds of bad node.
Its `test_a_backlog_is_paid_though_every_request_takes_seconds_to_connect` and `test_a_liar_that_refuses_rows_unread_does_not_take_a_slow_link` were expected to fail, as `test_known_bug_…`.
What is open is `test_known_bug_a_backlog_is_paid_though_each_of_a_hundred_nodes_takes_seconds_to_connect` and `test_known_bug_a_backlog_is_paid_though_the_link_has_only_just_turned_slow`.
Also `test_uplink.py`, and in `test_load.py` `test_a_backlog_does_not_all_go_on_a_link_that_has_yet_to_carry_anything`,
`test_what_has_expired_waits_for_what_can_still_be_paid` and `test_the_rows_sent_at_once_follow_how_fast_they_arrive`.
