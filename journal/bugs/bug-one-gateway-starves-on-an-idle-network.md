# On an idle network, half of a backlog that was sent through one gateway expired

Found by an independent tester. It broke P6 and C6, and came with [the fix for older fares](bug-older-fares-wait.md).

**How it showed.** Among 16 validators, a client that knew one node handed over 20 blocks' worth of fares with 30 blocks to live. 9,714 of 20,480 expired, while the blocks got ever emptier.

**Cause.** A gateway queued only what its equal part would carry in half of a fare's remaining life. A client refills the queue about once a block, so that also capped the rate, and the cap fell as the fares aged.

**Fix.** It counts on four times the most that one of the last eight blocks ordered for it, as far as other gateways still leave that room. So what it takes grows with each block until the blocks are full.
Blocks from over eight intervals ago do not count, so after an outage it starts from its equal part again.

**Cost.** A first burst at one of many gateways still takes a few blocks to reach the full rate. A gateway that has just been using the others' room has a deep queue, so if they all fill up at that moment, fares with little life left can expire there.

**Tests.** `an_idle_network_orders_the_whole_backlog_of_a_client_that_knows_one_gateway` and `what_a_gateway_carried_before_an_outage_earns_it_no_deep_queue_afterwards`.
