# A stranger's silent connections shut every gateway

Found by an outside reviewer. It broke P6 and C6.

**How it showed.** Look-ups whose answers were never read, from 17 addresses or from the payer's own, had every gateway refuse a funded fare until it expired. Five addresses shut the feed.

**Cause.** Each address could take half of what was left of a quota, and nothing was ever taken back.

**Fix.** At a bound, whoever holds most gives way: an address that holds twice what the asker would, or else such a connection of the asker's own address. That connection is closed. Nobody
of another address is closed while there is room. Where all hold a single unit, the oldest gives way: a connection at once, since a stranger could renew its own within any grace, a read after a second, and a download once it has stood still for 20 s. A connection that has lately brought a new, funded transfer goes last. And new connections displace old ones only as fast as they are served. Without those two,
34,000 connections a second at a node with room for 800 closed every payer's before it was read. While closed connections let go, a quota may be overdrawn by a quarter, and no
more, however fast others come. Pages of the feed and of a block no longer count as downloads: they wait for a turn.

**Cost.** At a bound, an honest client that holds most loses a connection, and has to ask again. Someone with over 32 addresses, who keeps a download moving at each, can still keep others
from whole blocks and states at that node.

**Tests.** `many_addresses_that_wait_for_all_they_can_keep_nobody_out`, `a_neighbour_that_waits_for_all_it_can_gives_way`, `a_neighbour_whose_connections_are_all_new_keeps_nobody_out`,
`a_connection_that_has_paid_outlasts_any_number_that_have_not`, and those in `rpc/quota/tests.rs`.
