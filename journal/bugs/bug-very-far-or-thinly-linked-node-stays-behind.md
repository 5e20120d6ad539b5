# A node that is very far away, or on a thin link, may stay behind for as long as the load lasts

Found by an independent tester, with [the part that is fixed](bug-far-node-never-returns.md). It breaks R2 and O5. No wrong answer was seen, but the node counts among the f meanwhile.

**Fixed** by [one fetcher](../one-fetcher.md). The rest of this page is of the code before it.

**How it shows.** The node keeps level until it is restarted.

- *On a thin link,* of which payments take 30% (4 Mbit/s, 1,000 a second), it becomes current but stays about six blocks behind, with its link full, and is seldom ready. A pause of 4 s left it so for 45 s.
  Pauses of 8 to 10 s did for the 80 to 106 s that were watched (3 runs of 3), and so did one at 100 Mbit/s with 36,000 a second. At 22,000 a second it was back in 5 s.
- *Very far away,* in the simulation, with 500 ms blocks: at 600 ms it was back 18 s after a stop of 2 s, and not within 40 s after one of 20 s. At 800 ms it was not back in a minute.
- *With short blocks,* "very far" is near. Another tester saw it on real nodes with no load, from a round trip of one and a half intervals: 80 ms with blocks of 50 ms, 150 with 100 and 300 with 200.
  The validator was 4 to 11 blocks behind after 75 s, was often not ready, and often said `voting`. With round trips of one interval it returned.

**Cause.** A fetch asks one more peer every 80 ms, or every 800 ms for history, and lanes ask one more holder every 20 ms. On a thin link the wait is the node's own queue, so each block comes several times,
which keeps the queue long. Far away, a recovering node fetches four blocks in two round trips, and so gains little on the chain, and nothing once a round trip takes two intervals.

**Tried.** Waiting 800 ms for recent blocks too brought a simulated node back on a link of 600 kbit/s, where it sometimes returns anyway, but not on one of 450 kbit/s. It was not kept: the short delays are what bounds the time that each
stalling liar costs. A fix has to tell a full link from a slow peer, and [one that did](bug-large-blocks-never-cross-a-thin-link.md) helped liars too. Fetching more blocks at once for a far node was not tried, and would fill a thin link further.

**Tests.** `a_validator_on_a_thin_link_returns_after_a_restart_while_payments_go_on`, `a_validator_800_ms_away_returns_after_a_restart_while_payments_go_on`
and `with_short_blocks_a_validator_80_ms_away_returns_after_a_restart`.
