# A liar could set the leaders' bound, by leaving a slow validator behind

Found by an independent tester. It broke the rule in `docs/leaders.md` that liars cannot raise that figure, on which P6 rests.

**How it showed.** With one honest disk at 200 ms and a `false-freshness` liar, the quick validators allowed a leader 160 s.

**Cause.** The bound goes by the slowest disk of the quickest quorum, and only voters counted. The liar's votes left the slow validator behind, so the liar's own figure completed the quorum.

**Fix.** Every validator that has lately answered counts, voting or not (`Lease::syncs`).

**Cost.** If a quorum needs a slow disk because a validator with a quick one answers but does not vote, the slow one is now believed only after some terms have failed, as it is beside a liar. That was not measured.
While an honest validator does not answer at all, a liar's figure can still count, but then over f are faulty.

**Test.** `a_liar_that_leaves_an_honest_validator_behind_does_not_set_the_quorums_sync`.
