# A wiped validator said `voting` before its new journal was on disk

Found when `a_wiped_validator_recovers_from_peers_that_have_pruned` failed on a busy disk. It broke R12.

**How it showed.** A wiped validator caught up and said `voting`, so another was stopped. The first then crashed too, came back as wiped, and the chain stood still.

**Cause.** The status changed as the engine was started. The engine then makes its journal's files and syncs the finalization that it starts from, which can take a second. Only that finalization shows that the lost votes are behind it.

**Fix.** A validator that was fenced says `voting` only once its journal has that view on disk. It could cast no vote sooner, so nothing is delayed.

**Test.** `a_wiped_validator_that_says_it_votes_may_crash_at_once_while_another_is_down`.
