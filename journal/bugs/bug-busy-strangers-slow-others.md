# Busy strangers slowed a back end, and the feed

Found by an independent tester. It broke P6.

**How it showed.** On a node with one thread for clients, 100 addresses that asked for `/metrics` without a pause cut a back end from 15,000 transfers a second to 1,600, and most of its transfers were never certified.
One address with 1,000 or 2,000 busy connections held up some requests for the feed and for pages of blocks by 6 to 20 s. The chain was not delayed.

**Cause.** A connection that paid had the same turn at the cores as one that did not. And a request that was granted a turn at pages, reads or searches kept it idle while it waited for its connection's turn.

**Fix.** Each new transfer that is accepted pays for a millisecond of its connection's time. While a connection has such time it takes longer turns, in a second queue that strangers cannot join.
Work that needs one of the other turns is now started by whoever frees the turn, without its request. What it leaves for the request is small, or is charged as unsent.

One run of each, with four validators, the back end and the strangers all on two crowded cores. Of 60,000 transfers offered at 4,000 a second beside 100 addresses, 55,933 were never certified before, and none after, at 2,677 a second.
Beside 1,000 busy connections the feed's longest wait fell from 3.3 s to 0.7 s, where the status took 0.5 s.

**Cost.** Connections that pay can take four fifths of the clients' threads from those that only read. A connection's first request, and clients that only read, still wait for a round of all busy addresses, at a millisecond each.
The highest rate was not measured. From reading, a listed proxy's HTTP/1.1 connections still count as one address's.

**Tests.** `a_connection_that_pays_does_not_wait_for_a_round_of_all_strangers`, and `a_turn_is_not_kept_by_a_request_that_is_waiting_for_its_connection`, whose name began with `known_bug_`.
