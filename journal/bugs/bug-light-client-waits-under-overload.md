# Under overload, a light client now and then waited over its three blocks

Found by an outside reviewer, and in the project's own documents. It broke P6.

**How it showed.** In 3 of 800 seeds with `--overload`, and in seed 22 of `flood-onset.ron`.

**Causes.** The slowest payment of each was traced from client to block, in the three seeds on the code on which they had failed.

| Seed | What happened | Fix |
|---|---|---|
| 42000281, 42000365 | One gateway had throttled the rider. The client was new and knew no other to be working, so it waited out the hint, over a block | After a first `sender_throttled` or `id_pending` it asks another at once |
| 42000471 | As the flood began a follower took up the lanes' spare room. Validators' own clients then came, and left it a quarter of the turns. Its queue there took blocks to drain, with the fare behind it | Spare room that was offered is kept for followers, as it was for validators |
| 22 of `flood-onset.ron` | The gateways that the flood reached first filled their lanes to two equal parts, and the others then took theirs. Blocks drained each by one part, with the fare behind it all | A lane goes past 1½ parts only once a block has taken a whole part from it |

A stricter ramp, to the equal part plus what the last block took, was tried first. It kept more than 1% of a burst at a few gateways out of the next block.

Other changes move the dice too, so these are the light clients' worst waits over many seeds, in blocks. The later runs also have other fixes to the mempool and the client.

| Plan | Before | After |
|---|---|---|
| `flood-onset.ron` | 200 seeds: 15 at 2.6 or more, and one over 3 | 87 seeds: at most 2.3 |
| 42000471, with its flood cut to 1.5 s | 150 seeds: 16 at 2.6 or more, and one over 3 | The same 150: at most 2.5 |

**Cost.** In its first block, a burst at one gateway is forwarded sooner. That was not measured on a real network. A gateway that has had more than its part for a while, when a flood begins elsewhere, still has a deep lane to drain.

**Tests.** `a_first_payment_does_not_wait_out_a_refusal_that_is_about_one_node` in the client. In `core/mempool/tests/forwarding.rs`, `room_that_was_offered_to_a_follower_is_kept…` and
`a_till_at_the_gateway_that_a_flood_reached_first…`. The four plans are in `past-failures`.
