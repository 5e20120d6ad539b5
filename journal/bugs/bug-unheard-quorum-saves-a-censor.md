# A censor keeps its term while a quorum's frames are late

**Open.** It came with [the rule](../blaming-leaders.md) that no clock runs until a quorum is heard.

**Found by** the independent test of that rule.

**How it showed.** Among seven, two liars voted but sent no frames, and one of them led and censored. An honest validator was stopped for 400 ms and ran for 15, over and over.
The leader kept its term for over 10 s in 9 runs of 15, and for up to 29 s. With 0.4.0 it did in none of 10. It did not show when that validator ran for 50 ms in 400.

**Cause,** by reading. `Excuses::note` stops every clock while a quorum's frames are overdue. The liars make the stopped validator the last of that quorum, although commits show that a quorum votes.

**What to try.** Count a commit as hearing a quorum. The rule was kept meanwhile: this takes f liars and a validator that runs for 4% of the time, where the old rule evicted honest leaders at any handover with f down.

**Test.** `known_bug_a_censor_is_blamed_while_blocks_commit_though_a_quorums_frames_are_late`.
