# On a slow uplink the Rust client's backlog expired

Found by an independent tester. It broke C6 and P6.

**How it showed.** At 1 Mbit/s, up to 8,171 of 19,911 fares expired, though the link could carry them in 18 of their 25 s.

**Cause.** Every request left at once. They shared the link, none arrived within a node's 10 s, and hedged copies slowed them further.

**Fix.** Requests of 256 rows or more wait for a window: four that are unanswered, or as many as were answered in the last 2.5 s. One at a silent node leaves the window once a later one is answered, or after a while.

Four full requests were still too many below about 0.75 Mbit/s. The window is now counted in rows, and while it is narrow its requests are cut to as few as 256. A lone request still leaves whole.

Below about 0.2 Mbit/s even four requests of 256 took longer than that while, which was 5 s, so more followed them. It is now the 10 s that a node waits for a body, and a request that would overfill the window waits.

**Cost.** A sudden backlog on a fast link takes a round trip for each doubling beyond 1,024 transfers. That was not measured on a real network. If four large requests in a row all go to silent nodes, the next waits 10 s.

**Left open then.** That helps only a backlog that is handed over at once. A tester showed that on real nodes fares still expire below about 0.2 Mbit/s: 13 to 51% of a backlog at 0.14. The pipeline hands a backlog over in pieces, so its first 1,024 leave whole, as a lone request,
and count as only one of the four. No fix for that was tried. It is `known_bug_a_backlog_crosses_a_link_of_a_seventh_of_a_megabit_though_its_first_request_left_whole`.

Requests of under 256 rows wait for the window only as [retries on a jammed link](bug-rust-client-jams-after-an-outage.md). First attempts do not, and any node's verdict counts as an arrival, even one given unread. Neither was tried on a slow link.

**Tests.** `crates/client/tests/scripted/uplink.rs`. Its `a_backlog_crosses_a_link_that_takes_most_of_a_nodes_patience_over_the_least_window` was `known_bug_a_backlog_crosses_a_link_that_is_too_slow_for_the_least_window`.

**Since fixed** by [one queue, and a window for each gateway](../client-windows.md), which names the tests.
