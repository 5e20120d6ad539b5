# Under overload the Rust client avoided an honest gateway, and lost part of its share

Found by following up the project's own documents. It broke P6, and now and then `a_backlog_from_bulk_clients_does_not_crowd_out_single_fares`.

**How it showed.** On a crowded machine one of four bulk clients got under 80% of an equal share. In a traced run one got nothing for 8 s.

**Cause.** Honest queues differ by seconds in a full network. A request that was overtaken made its gateway late, and so did one that was still queued when its 20 s ended. Only a trial
brought the gateway back, and no trial left while the backlog began with hedged transfers. And the transfers of such a request went to other gateways as well,
where each used up the client's share a second time. That hit the first client to arrive, since gateways take a queue of many blocks until they have measured their budget. [A silent backlog](bug-silent-backlog.md) added to it.

The test had a fault too. It began to count before the first block, which holds what the first client wrote to empty lanes before the others had offered anything. On a slow machine that
was a fifth of all that it counted.

**Fix.** In a full network any certificate from a gateway brings it back, a request is not late while its gateway is serving it or an older one, and when a wait ends the client listens again at the same gateway.
 The test keeps its bound, and counts from three blocks after the backlog has built up.
Sending trials with hedged transfers was tried, and dropped: it gave a censor the oldest ones again.

**What is left.** On 4 cores that were shared with builds, where the test asks for 12, it failed 1 run of 13, against 3 of 8 while queues that were draining were still copied. In that run one client got more, and the others alike less.
It was not traced. An earlier trace shows such a case: a node that lags refuses everyone, and goes on draining the long queue that it took from the first client. That is about 1,500 transfers, so it can break the bound only
where fewer than about 7,500 are ordered in 10 s.

**Cost.** In a full network a liar that certifies late is used again sooner, and one that [keeps the usual pace](bug-dripping-gateway.md) can keep the rest of a request for half of their life.

**Tests.** `in_a_full_network_a_node_with_a_long_queue_keeps_its_share_of_the_requests` and `in_a_full_network_a_queue_that_is_draining_is_not_copied_to_other_nodes`, in `crates/client/tests/scripted/hedging.rs`.
