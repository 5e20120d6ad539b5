# In a long overload a hot sender's fares expired while it had less than its half

Found by a comparison with the code at c475940. It broke P6.

**How it showed.** In the outside check's `starved`, one client offers 6,500 a second to a core that carries about 4,300, and 30% of them are one sender's. Every node is killed twice.
Each row is two runs, with release programs and the same two seeds, on a machine whose host took some of the cores' time.

| | The hot sender's fares that expired, of about 135,000 | Riders', of about 300,000 |
|---|---|---|
| c475940 | 7; 7 | 101,080; 122,494 |
| With the first fix below | 23,069; 24,432 | 133,619; 136,369 |
| With all three | 8,195; 4,810 | 121,433; 127,473 |

The riders offer twice their half of what the core carries, so theirs have to expire.

**Causes.** The throttle for waste was suspected, and was not one: the run that we traced had next to no `sender_throttled`.

1. [Overtaken riders got a flow of their own](bug-shared-connection.md), as a third beside a connection's riders and its hot senders. Any long overload fills it, so the riders had two thirds of the turns.
2. [Clients' threads now give way](bug-backlog-slows-its-own-draining.md) on full cores, and the client sent hundreds of small requests a second. Up to 50,000 transfers waited for a first answer, in order of arrival, before they reached a fair queue.
3. The client's [window for slow links](bug-rust-client-slow-uplink.md) took slow answers, above all to look-ups of expired fares, for a slow link, and shrank to about 300 rows. Up to 227,000 transfers waited behind it in one queue.
   The hot sender's resends expired there, behind look-ups.

**Fix.** The two flows of riders share the riders' half. While the nodes are full or large requests wait, the Rust client gathers new transfers for a tick. And transfers that can still be paid wait apart from those that
have expired or nearly, which no longer count against their window. From 5 s after the second restart until the load ended, the hot sender then had 44 to 51% of every ten blocks, where it had 37 to 47%. It is owed 40%.

**Left open then.** A node that lags refuses old and new alike, so a hot sender's new fares pass its backlog, and the oldest can expire though its share would have carried them in order. In the first 5 s after a restart it had only 24 and 31%.
We tried sending the sender's oldest in place of each new fare. That put them in order, but its share fell to about 40%, and 26,179 and 6,483 expired. So it was not kept. Counting small requests towards the window let more look-ups through, and did not help.
`known_bug_a_hot_senders_new_fares_do_not_pass_its_backlog_at_gateways_that_lag` shows it.

**Cost.** Beside a busy hot sender, each flow of riders gets a quarter of the connection, where it got a third. While the nodes are full, a transfer that closely follows another leaves up to 20 ms later.
While live transfers fill the window, look-ups go one request at a time, so an expired fare is known to be so later. A slow link can briefly have two windows' worth on it.

**Tests.** `a_hot_sender_keeps_half_of_its_connection_beside_riders_both_old_and_new`, `new_fares_share_a_request_for_a_tick_only_while_the_nodes_are_full_or_slow_to_answer`,
`fares_that_can_still_be_paid_and_look_ups_of_expired_ones_do_not_hold_each_other_up`.

**Since fixed** by [one queue, and a window for each gateway](../client-windows.md), which names the tests.
