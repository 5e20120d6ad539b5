# The Rust client copied a slow read until none finished

Found by an outside tester. It broke no numbered promise.

**How it showed.** A page of the feed timed out on a link of 8 Mbit/s that could have carried it in 4 s.

**Cause.** One more copy was asked for in every block interval, from the same nodes again, and they all shared the link.

**Fix.** A node has one copy at a time. The wait before the next is four times longer for each node that has begun to answer, or for each beyond f that is asked. The order of nodes is shuffled.
That first let a liar keep every read by answering just within the longer wait, so a node that takes over an interval is not asked first again.

**Cost.** A liar that begins an answer and stalls delays a read by 2 s, where it was 0.5 s, and a second such liar by 8 s more.

**Tests.** `a_read_over_a_slow_link_is_not_copied_in_every_block` and `a_node_that_answers_slowly_is_not_asked_first_again`, in `crates/client/tests/scripted/reads.rs`.
