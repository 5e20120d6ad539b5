# A liar could set the leaders' bound, by leaving a slow validator behind

Found by an independent tester. It broke the rule in `docs/leaders.md` that liars cannot raise that figure, on which P6 rests.

**How it showed.** With one honest disk at 200 ms and a `false-freshness` liar, the quick validators allowed a leader 160 s.

**Cause.** The bound goes by the slowest disk of the quickest quorum, and only voters counted. The liar's votes left the slow validator behind, so the liar's own figure completed the quorum.

**Fix.** A validator that is not voting counts too, if its disk explains that: its syncs take 40 ms or more, and twice the median voter's (`Lease::syncs`).

**A bug that this fix caused.** At first every validator that answered counted. An independent tester showed that one with a slow clock and a quick disk then hid the slow disk that the quorum needed,
and 92 fares of 100 expired. Hence the condition.

**Cost.** That can still happen if the validator that does not vote for another reason also has such a slow disk, and the needed one is slower yet. That was not measured.
A liar's figure can still count while an honest validator does not answer, or is behind for want of cores.

**Tests.** `a_liar_that_leaves_an_honest_validator_behind_does_not_set_the_quorums_sync` and `a_validator_that_does_not_vote_for_another_reason_hides_no_slow_disk`. In simulation,
`payments_go_on_while_one_clock_is_slow_and_another_validators_disk_is`.
