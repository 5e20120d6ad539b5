# On a slow uplink the Rust client's backlog expired

Found by an independent tester. It broke C6 and P6.

**How it showed.** At 1 Mbit/s, up to 8,171 of 19,911 fares expired, though the link could carry them in 18 of their 25 s.

**Cause.** Every request left at once. They shared the link, none arrived within a node's 10 s, and hedged copies slowed them further.

**Fix.** Requests of 256 rows or more wait for a window: four that are unanswered, or as many as were answered in the last 2.5 s. One at a silent node leaves the window once a later one is answered, or after 5 s.

Four full requests were still too many below about 0.75 Mbit/s. The window is now counted in rows, and while it is narrow its requests are cut to as few as 256. A lone request still leaves whole.

**Cost.** A sudden backlog on a fast link takes a round trip for each doubling beyond 1,024 transfers. That was not measured on a real network.

**Open.** Below about 0.2 Mbit/s even four requests of 256 take over 5 s, more follow them, and a backlog of most of a lifetime can expire. Shorter requests would move that bound, at a round trip more
for every sudden backlog each time that they are halved. That was not tried. The Python client begins with 256 rows in all.

**Tests.** `crates/client/tests/scripted/uplink.rs`. What is open is `known_bug_a_backlog_crosses_a_link_that_is_too_slow_for_the_least_window`.
