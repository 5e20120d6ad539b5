# A Rust client that knows few nodes, most of them silent, lets fares expire on an idle network

Found by an independent tester. It breaks P6.

**How it showed.** Two of seven validators were paused, and the client knew only those two and one other. It was handed 12,000 funded fares over a fast link. Most were certified within 3 s,
but in 3 of 10 runs a tail trickled in over 23 s, and up to 247 were never ordered. A client that knew all seven had every certificate within 3.1 s. No answer was wrong.

**Cause.** The client avoids only nodes that are worse than the median, so with most of them silent it goes on using some that are. In a model that costs fares in two ways. Hedged fares are sent to a silent node again.
And requests to silent nodes fill the [window for slow links](bug-rust-client-slow-uplink.md), which then stays shut for 10 s. The model's client stalls where the real one trickled, so the real runs may have a further cause. They were not traced.

**Left open then.** A fix kept no more nodes in use than are sure to be sound. It cured this case, but after an outage such clients then lost ten times as many fares to [a shut window](bug-silent-nodes-shut-the-window.md), so it was not kept. Give a client all the nodes.

**Test.** `known_bug_a_backlog_is_paid_through_the_only_one_of_three_known_nodes_that_answers`, in `crates/client/tests/scripted/outages.rs`.

**Since fixed** by [one queue, and a window for each gateway](../client-windows.md), which names the tests.
