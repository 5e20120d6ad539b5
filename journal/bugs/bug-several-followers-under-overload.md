# With several followers, overload holds up light clients

Found by the simulation. It broke P6 and C6, though every fare was still certified. Fixed for four followers.

**How it showed.** Two overloaded seeds failed once the simulation had handovers, so overload was taken out of those seeds, and the handovers were blamed.

**It is the followers.** Seeds 219 and 299 fail with three joiners, although no validator ever changes in them. A joiner is a follower until it joins, and no other seed has more than one follower.
With no change of any kind:

| Validators, followers | Verdict | In blocks | Seeds that fail |
|---|---|---|---|
| 7, 1 | A light client waits at most 3 blocks | 2.0 and 2.2 | 0 of 2 |
| 7, 4 | The same | 3.7 to 5.7 | 10 of 10 |
| 4, 4 | A bulk client's worst wait is at most 4 blocks over that of first in, first out | 3.9 to 7.5 | 7 of 8 |

**The trace.** A temporary build logged each transfer's refusal, acceptance, forwarding, recall, entry into a lane and block, with seed 0 of both plans.
All followers together have one address's turns at each validator. Among 7 validators, each of four followers was served about 55 transfers in a block, and each validator 145.

- *A light client waits in two slow queues:* up to 390 ms at its follower, and up to 510 ms at the validator. In each, a new flow was given its turn in one round and served only in the next.
  A review then often found it overdue, and it began again. Five of the eight slowest were taken back, as were 2,288 of all 16,768 that were forwarded.
- *A backlog waits at the follower.* Among 4 validators, a follower's queue had a depth of 512, two equal parts, and held up to 694. It was served 62 to 118 in a block.
  The slowest fare was accepted 1 s into the overload, and forwarded 8.1 s later. Its block came 0.9 s after that.
- *Offers of turns build no long queue.* After the first blocks, the validator that was looked at held under 40 of the followers' transfers at each review.

**Fix.** A new flow that owes nothing is served in the round that gives it its first turn (`fair_queue.rs`). After a full block, a gateway without a lane queues one
block of what it was lately served (`Backlog::sure_part`).

| With four followers | A light client's worst wait, 7 validators, 4 seeds | A backlog's, over first in, first out, 4 validators |
|---|---|---|
| A queue of two blocks of what a follower is served, in a first form that did not ask whether the block was full | 3.9 to 4.1 | 2.0 to 3.3, 4 seeds |
| That, and one transfer of a new flow in its first round. Not kept: shares were no longer exact | 2.2 to 2.5 | Not run |
| Those, and turns of one transfer among followers. Not kept: a validator's own client fell behind in `any_number_of_forwarders_leave_a_gateways_own_client_half_of_its_lane` | 1.8 to 2.2 | Not run |
| Two blocks, and a whole turn in a new flow's first round | 2.2 to 2.6 | 1.9 to 5.4, and 4 of 8 seeds fail |
| That, by the last block alone and with no more room in an overfull queue | Not run | Up to 4.3 |
| **The fix:** one block, and a whole turn | At most 3 | 1.1 to 3.0 for the client that had failed, and all 8 seeds pass |

**What is left.** `a_backlog_drains_oldest_first_with_four_followers` still fails for a few seeds in a hundred, and any change of timing draws them anew. In traces of its slowest fares, a follower had accepted them a second into the overload and forwarded them four seconds later.
Light clients' waits grow with the number of followers, and more than four were not tried.

**Cost.** While blocks are full, a follower says `overloaded` sooner. A quiet one takes as little as an eighth of the burst that it did. Not measured on real processes.

**A wrong guess.** A plan with handovers all through the overload made light clients wait 11 blocks. But its operators also raise fees at short notice, and with those changes alone the wait was 7 blocks.
The rise in fees was then blamed.

**A rise in fees is not the cause either.** The simulated operators raise the fee from 1 to 2 with a notice of one block, and a third of the riders' fares and all of the bulk clients' have a limit of 1. Those cannot be ordered until
the fee falls again, and a real rise has a notice of two lifetimes for that reason. With the fee going between 0 and 1, which every limit covers, and nothing else changed:

| 4 validators and a follower, under overload | Fee between 0 and 2 | Between 0 and 1 |
|---|---|---|
| A change in each block: a light client's worst wait, in blocks | 5.4 to 9.2 in 3 seeds of 4 | 1.6 to 1.8 in all 4 |
| Also three joiners and handovers: seeds that break a verdict | 1 of 4, whose blocks were 88% full | 0 of 8, with waits of 2.0 to 2.5 |

So nothing in the node changed. Seeds with handovers draw overload again, and their terms are judged too.

**Tests.** `light_clients_are_served_promptly_under_overload_with_four_followers`, `a_new_flow_waits_for_one_turn_of_each_other`,
`after_a_full_block_a_follower_queues_one_block_of_what_it_is_served` and `a_backlog_drains_oldest_first_with_four_followers`. For changes: `clients_are_served_fairly_under_overload_while_fees_rise_and_fall`,
`clients_are_served_fairly_under_overload_while_validators_come_and_go` and `every_promise_is_kept_in_the_seeds_that_have_both_overload_and_joiners`.
