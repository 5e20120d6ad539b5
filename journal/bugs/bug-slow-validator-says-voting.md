# A validator with a slow disk fell ever further behind, and said that it was voting

Found by an outside tester. It broke R2, O5 and O9.

**How it showed.** With syncs of 150 ms a validator was 62 blocks behind after 80 s, and when another was killed the chain stood still for 65 s. It said `voting` throughout.
So did one whose clock was five minutes slow, and the check for a rolling restart passed.

**Cause.** The engine's mailbox held 1,024 messages, which it took in order, with a sync for each. `voting` went only by what the node itself had seen, and the check counted any traffic.

**Fix.** The mailbox holds 8. Behind those the engine lets a finalization replace all that came before it, so a slow validator skips ahead. In the same case it stays about 15 blocks behind, and the chain goes on within 14 s of the kill. `voting` is false, with the reason in `activity`, while
f + 1 validators have left it behind, its clock is too slow for the last block, or it is cut off. Validators say whether they are voting when they answer for the lease, and the rolling restart and
`QuorumAtRisk` go by the new `tollway_validators_voting`.

A status could also say `voting` with execution k + 1 blocks behind `ordered_height`, which counts a commit that is stored and not yet published. Both now come from the same figures. That race was seen once in 5,623 statuses, and has no test of its own.

A tester then found that a validator which hears the others and is not heard still said `voting`, since each proposal that it heard counted as a sign of life. Now one that no quorum has answered for 10 s says
`out of touch with a quorum`, and votes for no block. Answers that are too late for the lease count for this, so a slow link does not silence it.

**Cost.** That answer between peers has one more byte, so all nodes need the new program. A validator that is left behind, or whose clock is slow, gives up its term at once. After a pause or a cut of over 10 s, its first vote waits for one round trip.

**Tests.** In simulation: `a_validator_with_a_slow_disk_skips_ahead_and_is_there_when_another_crashes`, `a_validator_whose_clock_is_slow_does_not_say_that_it_votes`,
`a_validator_that_is_cut_off_does_not_say_that_it_votes` and `a_validator_that_is_not_heard_does_not_say_that_it_votes` (once `known_bug_a_validator_that_is_not_heard_says_that_it_votes`).
