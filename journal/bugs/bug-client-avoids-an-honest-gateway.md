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

**The first client's head start.** On 4 cores that were shared with builds the test still failed 1 run of 13, with one client ahead and the others alike behind. Metrics showed why. The supposed budget was 978 where blocks then held about 250, and
each idle gateway queued up to two such budgets, 4,000 to 6,000 in all, for whoever came first. When the budget fell, later clients had room for about a dozen each. They ran dry between their requests, or were refused by
a node that lagged, and their turns went to the old queue. Two things now bound that:

- Until a node has executed a block that tells its speed, it queues only two equal parts, unless genesis caps the budget.
- While a queue holds over twice its depth, callers share half of what it holds, up to four times the depth.

A node that refuses everyone still drains what it took, as R5 demands, so a first client can keep that much of a lead.

**Cost.** In a full network a liar that certifies late is used again sooner, and one that [keeps the usual pace](bug-dripping-gateway.md) can keep the rest of a request for half of their life.
A node that has just started refuses more of a first burst, until a block of up to 512 transfers is executed. After the budget falls, a bulk client can wait eight blocks in a queue where it waited two.

**Tests.** `in_a_full_network_a_node_with_a_long_queue_keeps_its_share_of_the_requests` and `in_a_full_network_a_queue_that_is_draining_is_not_copied_to_other_nodes`, in `crates/client/tests/scripted/hedging.rs`.
For the head start, `clients_that_refill_their_flows_every_fourth_block_keep_up_with_one_that_queued_deeply`, `a_guessed_budget_gives_the_first_client_little_to_keep_at_a_gateway_that_then_refuses_all`
and `a_budget_is_a_guess_until_a_large_block_is_executed_however_quickly`.
