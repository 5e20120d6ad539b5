# Busy strangers slow a back end, and the feed

Found by an independent tester. It broke P6.

**Open.**

**How it showed.** On a node with one thread for clients, 100 addresses that asked for `/metrics` without a pause cut a back end from 15,000 transfers a second to 1,600, and most of its transfers were never certified. With 20 addresses none was lost.
One address with 1,000 or 2,000 busy connections held up some requests for the feed and for pages of blocks by 6 to 20 s. The chain was not delayed. [Before](bug-requests-delay-votes.md), the first was worse, and stopped it.
From reading, a listed proxy's HTTP/1.1 connections still count as one address's.

**Cause.** An address that pays has the same turn at the cores as one that does not. And a request that is granted a turn at pages keeps it while it waits for its connection's turn.

**What was tried.** Nothing yet. Turns could follow what was ordered for an address, as places in a lane do, and a page could be made by a task that takes the turn itself.

**Test.** `known_bug_a_turn_is_not_kept_by_a_request_that_is_waiting_for_its_connection` shows the second. The first is a matter of speed, and has none.
