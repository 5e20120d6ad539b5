# Over a slow link neither client ever got a large page

**Closed.** Python now uses [the Rust client](../one-engine.md), where the tests of what is called open below pass. The rest of this page is about the client that it replaced.

Found by an independent tester, from reading. It broke no row of the promises, but a back end that follows the feed could not get past a full block.

**How it showed.** A page of the feed or of a statement that took over 10 s to arrive was given up and asked for again, whatever timeout the caller had set.

**Cause.** The 10 s that a node has to answer a read also covered the answer's body, which can be megabytes long.

**Fix.** A node still has 10 s to begin. The Python client then waits as long as something arrives every 10 s, and the Rust client gives a page the 120 s of a download. The caller's timeout bounds both, and other nodes are asked meanwhile as before.

**Cost.** A call of `Node::feed` or `Node::statement` on a liar that trickles can take 120 s.

**Open.** Copies from other nodes still share the link. With four nodes, a page that takes 12 s alone took the Python client 36 s, which is over its default timeout. So on a slow link give a smaller `limit`, or a longer timeout.
Without copies, a liar that trickles could hold a read for its whole timeout, so they stay. `known_bug_copies_do_not_crowd_out_a_page_that_is_arriving` shows it.

**Tests.** `a_page_may_take_longer_to_arrive_than_a_node_has_to_begin_its_answer`, in `crates/client/tests/scripted/reads.rs`, and `test_a_page_gets_more_time_for_as_long_as_it_is_arriving`, in `sdk/python/tests/test_links.py`.
