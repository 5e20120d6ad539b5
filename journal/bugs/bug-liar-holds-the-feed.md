# A gateway that gave short pages kept a reader of the feed

**Found by.** The independent test of the clients.

**How it showed.** At 50 payments a second, a reader was over 35 s behind after 45 s.

**Cause.** The reader kept any node that answered within a block interval.

**Fix.** Nothing shows that a true page could have been longer, so pages are not judged. Nodes take turns of one block
interval at the feed and at statements.

**Test.** `a_gateway_that_gives_short_pages_does_not_keep_a_reader`.

**Cost and limits.** A reader that is catching up loses one interval in each round to each paused node.
