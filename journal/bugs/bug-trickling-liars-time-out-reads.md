# Liars that trickle timed out the Python client's reads

**Closed.** Python now uses [the Rust client](../one-engine.md), where the tests of what is called open below pass. The rest of this page is about the client that it replaced.

Found by an independent tester. No answer was wrong.

**How it showed.** Among 31 validators, 10 liars answered quickly until they ranked first. Then each sent a byte every 2 s. `balance` timed out after its 30 s in 4 runs of 4, with 21 healthy validators.

**Cause.** Nodes were asked in order of rank, and each answer that was arriving added 2 s to the wait before the next was asked. So five liars in a row cost 30 s.

**Fix.** Once any node has begun an answer, the next is drawn at random. At first that held only while an answer was arriving, and a second tester's liars ended theirs just in time. For anything but a page the wait stays at 2 s, so 15 nodes are asked in 30 s. The Rust client has always asked in a shuffled order.

**Cost.** A slow short read is copied every four intervals, where the gaps used to grow. The copy may go to a slower node than before. Neither was measured.

**Open.** Copies of a page [crowd one another out](bug-page-over-a-slow-downlink.md), so there the wait still grows. If a third of the nodes trickle, about one page in a hundred meets five of them in a row, and times out. Ask again.

**Tests.** In `sdk/python/tests/test_links.py`: `test_liars_that_trickle_time_out_no_short_read`, `test_liars_that_trickle_seldom_time_out_a_page` and `test_known_bug_liars_that_trickle_time_out_no_page`.
