# After an outage, nodes that stay silent can hold up the Rust client's backlog for 10 s

**Left open then.** Found by an independent tester. It breaks P6. No answer is wrong.

**How it shows.** Clients offered 200 to 300 fares a second over a fast link. Up to f nodes were paused for good, and the others for 15 to 20 s. Afterwards new fares were paid at once,
but in about half of the clients the backlog stood still for 10 s, and up to 7 s of it expired. It did not show with no silent node, or at 100 fares a second.

**Cause,** by reading. While every node is silent, retries go to all of them. Four at nodes that stay silent fill the [window for slow links](bug-rust-client-slow-uplink.md), and only the answer to a later upload frees it.
[The fix for a jammed link](bug-rust-client-jams-after-an-outage.md) makes small retries wait too, so this costs two to four times as many fares as it did. That fix stays, since without it a client never recovered.

**Tried, and undone.** One more upload could leave once the four were 2.5 s old and smaller requests were being answered. On links of 0.1 to 0.2 Mbit/s that fifth one made backlogs expire, and three tests failed.

**Test.** `known_bug_uploads_to_silent_nodes_hold_up_no_backlog_on_a_link_that_is_seen_to_be_fast` shows the window's decision. The model of a link did not reproduce the tester's runs.

**Since fixed** by [one queue, and a window for each gateway](../client-windows.md), which names the tests.
