# With k = 0, under overload, light clients could wait four blocks where three are allowed

Found by seed 9302799 of the simulation. It broke the bound by which the simulation judges P6. No fare expired.

**How it showed.** Four validators and a follower have k = 0 and links of 40 ms, and three bulk clients offer twice what the blocks hold. With that plan, light clients waited over three blocks in 9 seeds of 24, and 4.1 at worst.

**Cause.** A node stores a commit, syncs its disk, and only then publishes the block. Meanwhile its disk is one block ahead of what it shows as executed, which with k = 0 counted as lag.
So for a millisecond or two of every block, every node refused submissions as `overloaded`, and dropped what was forwarded to it. Either costs the client a block or more, and under overload a light
client already waits two. The fare that waited longest in seed 3 was refused so twice, with hints of 448 and 645 ms. Of the 1,104 times that a node in touch with a quorum failed the check in those 24 seeds, all were in that state.

**Fix.** A submission that meets that state waits for the block to be published, up to an interval, and then faces the same check as before. So nothing is admitted that P4 forbids.
Forwarded transfers are taken at once: nobody is told of it, and their channel has to be read all the time. With k above 0 nothing changes. The 24 seeds now pass, 23 of them within 2.3 blocks.

**A second cause.** Seed 17 passed narrowly, with 2.96 blocks, for another reason. As the flood began, the follower forwarded a fare to a lane that was already over its part, and took it back a block later.
Seed 11 had failed in what looks like the same way, and its schedule has changed. Of seeds 0 to 199 one still failed, with 3.1 blocks.

With 150 riders a block and a flood from 3.35 s, 3 seeds of 40 fail, and 3 of 12 did with a shorter flood. The guess that only a follower's fares suffer was wrong: without one, 1 seed of 40 failed too, with 3.4 blocks.

**Traced.** With that heavier plan, 2 seeds of 24 later waited 3.0 and 3.4 blocks. In both, the fare was forwarded within 0.4 s of the flood's start, on an offer that was already stale. The receiver's own clients had filled its lane,
which wrote nothing for about 250 ms. The fare was never written there, and was taken back 0.6 to 0.8 s later. In one, the forwarder was a validator, which is meant to keep a light client's fare for its own lane.
A follower's fare was lost the same way in the middle of a flood, in seed 42000476 of the plan `light-client-42000471`, though that lane was writing. Why was not found.
A receiver answers nothing, so any refusal or delay there costs a whole review. We thought that the cure was room granted to one forwarder, and a word back for what is not taken.

**Its fix** needed neither. A log of each step showed the lane writing other clients' transfers meanwhile. The fare was behind its own forwarder's backlog, since a receiver served all that one node forwarded in order,
and was refused if that backlog had filled the share. A forwarder now marks what comes from flows that one turn emptied, and the receiver takes those as another caller. With the heavier plan, the worst wait was
2.6 blocks or more in 4 seeds of 12 before, and 2.9 in one. After, it is at most 2.5 in 48 seeds. A lying forwarder gets two callers' turns among the forwarders, and nothing more from clients.
`a_followers_light_client_does_not_wait_behind_what_that_follower_forwarded_before` fails without it.

**Cost.** With k = 0, a node whose disk stalls at that point takes an interval longer to refuse, until it is two blocks behind. Speed was not measured.

**Tests.** `with_k_0_a_node_that_is_publishing_a_block_turns_away_no_fare_and_drops_no_forwarded_one` fails without either half of the fix. `with_k_0_a_node_whose_disk_stalls_before_it_publishes_a_block_admits_nothing`
holds the wait to its end. `light_clients_are_served_promptly_under_overload_with_k_0` was `known_bug_light_clients_are_served_promptly_under_overload_with_k_0`, and has the same plan and seeds.
