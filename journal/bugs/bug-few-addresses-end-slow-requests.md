# Twenty addresses ended every request that took over 2 s

Found by an independent tester. It broke P6, and was caused by the fix for [tills behind a router](bug-tills-behind-a-router-close-one-another.md).

**How it showed.** A stranger opened 600 idle connections a second from 20 addresses, at a node with room for 819. All 40 uploads and downloads of 3 to 4 s, from other addresses, were cut off after about 2 s.

**Cause.** Among addresses with a few connections each the oldest connection gave way, whether or not it was in use.

**Fix.** That rule now takes only a connection that has had no open request for 2 s. One in use gives way as it did before the rule: when its address is the largest.

**Cost.** Where no connection of a full node has been idle for 2 s, tills behind one router close one another again. A client that takes over 2 s for its handshake and its first head still counts as idle.
A connection takes the quota's lock when it comes to have open requests, or none. The effect on speed was not measured.

**Tests.** `a_request_in_progress_does_not_give_way_to_addresses_with_more_connections`, `a_connection_is_as_old_as_it_has_been_idle_and_keeps_its_favour`.
