# A client that took late fares to a second gateway lost a quarter of its share

Found by the simulation. It breaks P6, and is open.

**How it showed.** Seed 219 of `simulate --handovers` gave one bulk client 0.73 of its share, where 0.8 is the least, once [a leader checked batches promptly](../slices-speed.md).
That change was taken out, and was not the cause. Without it, the same plan failed with 2 of the seeds from 210 to 225. It has seven validators and four followers.

**The trace,** of every request of the four clients, and of every gateway's queue after each block, with seed 214.

- As the overload begins, a gateway still takes two whole blocks. So the two clients that share an address had up to 285 fares at one gateway, which then served them about 50 a block.
- They rightly took those fares to other gateways, where they were the oldest and went first.
- The first gateway's queue kept a handle for each. It skipped the handle when its turn came, **and charged the client a whole place for it.**
- In ten blocks the first client heard of 1,748 certificates, which is its share, but for only 1,335 different fares.

**A fix that was not kept.** In [this patch](../trials/cheap-stale-handles.patch) a skipped handle costs a quarter of a place. It has the plan too, and a test of the two seeds.

| The least share of any client, 16 seeds | The worst seeds | Seeds under 0.8 |
|---|---|---|
| A whole place, as now | 0.76; 0.79; 0.85 | 2 |
| Nothing | 0.90; 0.90; 0.91 | 0 |
| A quarter | 0.87; 0.88; 0.91 | 0 |

Charging nothing failed `eight_addresses_that_send_waves_of_copies_each_leave_a_ninth_its_part_of_the_window`, where the ninth got 112 of its 113. A flood of copies has its signatures checked, and should cost its sender something.

With a quarter, 30 seeds of `simulate --overload` passed, and 13 of the simulation's 15 tests of overloads, backlogs and saved plans. **Two failed,** each with one seed, and they were not mended:

| Test | The seed, without the patch and with it | Other seeds, without and with | Seen in its trace |
|---|---|---|---|
| `no_light_client_loses_a_block_as_a_flood_begins_with_k_0` | Seed 1: blocks 90% and 89% full, where 90 is the least | 91 to 94% in both, 11 seeds | Every cut was full, so blocks refused copies. Only five blocks fit in the span that is judged, so 94% is the most |
| `clients_are_served_fairly_under_overload_while_validators_come_and_go` | Seed 2: a light client waited 2.6 and 3.7 blocks, where 3 is the most | 1.9 to 2.4 and 1.9 to 2.7, 8 seeds | Its fare shared a hot sender's connection at a follower with a queue of 3 s, just before a handover |

The patch may be to blame for the second. Skipped handles made a round of turns pass sooner, and a light client waits for a round. That was not measured.
Next: keep the patch, and let a transfer that a handover queues again go first. Better still, keep the queues of the onset shallow, so that nothing is copied.

**Wrong guesses.** Handovers were suspected, but neither failing seed has one. Then the client's limit by pace, since it sent one validator 57 rows and another 3,763. But the first still certified 142, from its old queue.

**Test.** `known_bug_fares_that_another_lane_has_had_ordered_take_few_of_their_clients_turns`.
