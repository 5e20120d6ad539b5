# A liar could set the leaders' bound, by leaving a slow validator behind

Found by an independent tester. It broke the rule in `docs/leaders.md` that liars cannot raise that figure, on which P6 rests.

**How it showed.** With one honest disk at 200 ms and a `false-freshness` liar, the quick validators allowed a leader 160 s.

**Cause.** The bound goes by the slowest disk of the quickest quorum, and only voters counted. The liar's votes left the slow validator behind, so the liar's own figure completed the quorum.

**Fix.** A validator that is not voting counts too, if its disk explains that: its syncs take 40 ms or more (`Lease::syncs`). One that is not voting for any other reason than being left behind gives its figure as 0, and so does not count.

**A bug that this fix caused.** At first every validator that answered counted. An independent tester showed that one with a slow clock and a quick disk then hid the slow disk that the quorum needed,
and 92 fares of 100 expired. A second showed that guessing the reason from the figure was not enough: with its own syncs at 60 ms, 45 fares of 70 expired against 10. So the validator itself now says.
A third hung `data/blocks` while that validator caught up, so that it said `behind` for good and still counted. The block log now times its own writes, whoever asked for them: `a_sync_that_hangs_is_seen_whoever_asked_for_it`.

**Cost.** One of the previous release does not, so until it is upgraded it can hide a slow disk in that way. So can one that stays behind for good for a reason that it cannot see.
A liar's figure can still count while an honest validator does not answer, or is behind for want of cores.

**Tests.** `a_liar_that_leaves_an_honest_validator_behind_does_not_set_the_quorums_sync` and `a_validator_that_does_not_vote_for_another_reason_hides_no_slow_disk`. In simulation,
`payments_go_on_while_one_clock_is_slow_and_another_validators_disk_is`.
