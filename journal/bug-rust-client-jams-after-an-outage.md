# After an outage of more than a fare's life, the Rust client jams its own slow link

Found by an independent tester. It breaks P6 and C6.

**How it showed.** A client offered a steady 182 fares a second over 0.5 Mbit/s, a third of what the link carries, and all four nodes were paused for 27 s. Of the fares offered from 11 s after they resumed, 3,740 of 3,760 missed their 25 s,
and the client had not recovered when the run ended. At 1 Mbit/s it showed with a fifth of the link in use. It did not show after a pause of 18 s, or on a fast link. No answer was wrong.

**Cause.** A steady stream is sent, hedged and looked up a few rows at a time, and requests of under 256 rows pass the [window for slow links](bug-rust-client-slow-uplink.md). Once the link's queue is longer than a hedge delay,
every look-up is late, and is sent again while the first is still in the queue. New fares expire in that queue, which makes more look-ups. In 30 s, 14,751 rows crossed the link, and only 1,760 of them for the first time.

**Open.** It was found too late for a fix to be attacked and checked. Holding back new fares until the old ones have their outcomes may help, and was not tried.

**Test.** `known_bug_a_slow_link_carries_new_fares_again_after_an_outage_of_more_than_a_fares_life`, in `crates/client/tests/scripted/outages.rs`.
