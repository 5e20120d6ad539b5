# A gateway that was cut off at a handover passed transfers on while k + 1 blocks behind

Found by reasoning, and then shown in the simulation. It broke P4. The gateway said `unconfirmed`, so no outcome was wrong.

**Cause.** A gateway sends a transfer on at once if a quorum has promised not to vote far ahead of it. The successors have promised nothing, and their first block takes no interval.

| Option | Verdict |
|---|---|
| The old validators sit out their promises before they vote for their last block | Every handover would stop the chain for 500 to 750 ms more, against E5 |
| Gateways count on a promise for less long | Every fare would pay for it, at an idle gateway |
| **A gateway counts on no promise that reaches a committee's last block** | Chosen |

The gateway has to know of the handover, and may be k blocks behind. A removal and new limits had a notice of one block. So `tollway change` now gives every handover at least k + 1.

**Cost.** For about three blocks before a handover, a submission waits for a round of questions. A removal takes 1.5 s longer.

**What remains.** The chain still takes a shorter notice, which the program of 0.3.0 writes. Such a change is as before.

**Tests.** `a_gateway_that_is_cut_off_at_a_handover_counts_on_no_promise_of_the_old_committee` first shows that the promised bound has been passed. `operators_appoint_their_keys_and_then_change_the_fee_by_passing_a_file_round` checks the notice.
