# On a slow uplink the Rust client's backlog expired

Found by an independent tester. It broke C6 and P6.

**How it showed.** At 1 Mbit/s, up to 8,171 of 19,911 fares expired, though the link could carry them in 18 of their 25 s.

**Cause.** Every request left at once. They shared the link, none arrived within a node's 10 s, and hedged copies slowed them further.

**Fix.** Requests of 256 rows or more wait for a window: four that are unanswered, or as many as were answered in the last 2.5 s. One at a silent node leaves the window once a later one is answered, or after 5 s.

**Cost.** A sudden backlog on a fast link takes a round trip for each doubling beyond 4,096 transfers. That was not measured on a real network. Below about 0.75 Mbit/s the window is still too wide.

**Tests.** `crates/client/tests/scripted/uplink.rs`.
