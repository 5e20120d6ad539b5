# After an outage of more than a fare's life, the Rust client jams its own slow link

Found by an independent tester. It broke P6 and C6.

**How it showed.** A client offered a steady 182 fares a second over 0.5 Mbit/s, a third of what the link carries, and all four nodes were paused for 27 s. Of the fares offered from 11 s after they resumed, 3,740 of 3,760 missed their 25 s,
and the client had not recovered when the run ended. At 1 Mbit/s it showed with a fifth of the link in use. It did not show after a pause of 18 s, or on a fast link. No answer was wrong.

**Cause.** A steady stream is sent, hedged and looked up a few rows at a time, and requests of under 256 rows pass the [window for slow links](bug-rust-client-slow-uplink.md). Once the link's queue is longer than a hedge delay,
every look-up is late, and is sent again while the first is still in the queue. New fares expire in that queue, which makes more look-ups. In 30 s, 14,751 rows crossed the link, and only 1,760 of them for the first time.

**Fix.** While at least 256 rows of retries are unanswered, and more than nodes have answered in the last 2.5 s, small retries are gathered and wait for the window too. First attempts still leave at once.
Holding back only expired transfers was tried first. In the model that cured a pause of 27 s, but not one of 45 s.

In the same run on real nodes, no fare offered after the pause then missed its life, and all 11,061 reached the ledger, where 2,386 had.

**Cost.** On a jammed link a retry may wait so long that its fare expires. Nodes that are slow to answer look like a slow link, so retries may wait for them too. A second tester found shares under overload within 2% of what they were, but [a stall after an outage](bug-silent-nodes-shut-the-window.md) two to four times as costly.
In the model, on a fast link with 33 of 100 nodes silent, the worst wait after an outage grew from 1.5 s to 2.5 s.

**Limit.** A load near the link's rate leaves little room for what the outage left behind. In the model, with 73% of the link in use, 5 to 6% of the fares of the next two minutes still expired.

**Tests.** In `crates/client/tests/scripted/outages.rs`: `a_slow_link_clears_what_a_long_outage_left_while_new_fares_are_paid`, and
`a_slow_link_carries_new_fares_again_after_an_outage_of_more_than_a_fares_life`, which had `known_bug_` before its name.
