# After an outage, older fares waited at one gateway while newer ones passed

Found by an outside reviewer. It broke P6.

**How it showed.** In traces after an outage, two gateways held 58,000 of the oldest fares and were served about 2,500 a block, while others ordered newer ones.
What happened [on full cores](bug-backlog-slows-its-own-draining.md) had other causes.

**Cause.** After an empty block a gateway takes two whole budgets, as a burst needs. Once the others have filled up too it is served only its equal part, and it forwards nothing, since no lane has room.

**Fix.** A gateway accepts only what it can carry in that case too. Beyond two equal parts, a transfer must have its turn within half of its remaining life if each block takes only an equal part from the lane,
or [spare room that recent blocks have shown it to have](bug-one-gateway-starves-on-an-idle-network.md).
The rest is refused as `overloaded`, and its client takes it to another gateway, where it is the oldest and goes first. A cut by age would go by expiries or births, which an attacker chooses, and handing accepted transfers back would break R5.

**Cost.** An idle gateway takes a smaller burst of short-lived transfers. By arithmetic, fares with the default 30 s to live may fill 29 equal parts, so a first burst of fresh ones is as before with up to 14 validators.
Among 100, one gateway takes 0.3 blocks at first where it took two. Not measured on real processes.

**What is left.** Shares are kept by each gateway. While every lane is full, a client that knows only one gets only its share of that lane. And a queue can still be too deep if the budget falls, or if the other lanes fill up just as one gateway has been using their room.

**Test.** `no_gateway_takes_a_backlog_that_would_expire_there_while_the_others_order_newer_fares`, which was `known_bug_a_backlog_that_one_gateway_took_outlives_the_newer_fares_of_the_others`.

**Open,** for a gateway that has just been using the other lanes' room, if they all fill at that moment. Capping its queue all the same [starved a client on an idle network](bug-one-gateway-starves-on-an-idle-network.md), which was worse.
`known_bug_a_gateway_that_has_just_used_the_others_room_takes_no_backlog_that_would_expire` shows it.

**Why it was left.** We looked at each way out, and built the two that forward.

- *Accept less.* To fill idle blocks a gateway must hold a block's worth, which is n equal parts. It cannot know whether the other lanes are about to fill. If they do, what has under n blocks to live expires, and if they
  do not, refusing it starves the client. So no rule for accepting keeps both promises.
- *Hand transfers back.* That breaks R5.
- *Forward them into the places that full lanes keep for validators.* Those come to one more equal part, and restarted validators need them. Built for a gateway
  with over four equal parts queued, it had 534 of the test's 800 ordered, where 326 were before.
- *Forward them into the followers' turns.* Such a gateway takes the offers that a follower would, and the receiver queues a validator's transfers with the
  followers' if they have under 10 intervals to live, unless it is a copier. All 800 were ordered, and the mempool's other tests passed. But a liar chooses its expiries.
  With short-lived copies in `copies_that_a_validator_forwards_to_every_lane_keep_no_client_out_of_the_next_block`, fares missed each of the first five blocks,
  up to 142 where 270 came in a block. Before, none did. And after an outage every gateway is overfull, so all would forward to each other and check
  signatures twice on full cores. That was not measured, so it was not kept. It is the most promising way: it should forward only what would expire, and only to a shorter queue.
- *Let a validator claim more of the cut, or of other lanes, for its old fares.* A liar would always claim it, and it chooses its expiries.

A client can avoid it. The Rust client takes a transfer elsewhere after half of its life at the latest, and the Python client once a request is late. At another gateway it is the oldest, and goes first:
`a_backlog_that_one_gateway_took_is_ordered_in_time_if_its_client_also_takes_it_to_the_others`. So it is those who send once, or know one gateway, whose fares can expire.
