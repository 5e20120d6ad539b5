# A validator that waited on a full disk did not notice that the disk was grown

Found by an independent tester. It broke R2 and O9.

**How it showed.** A pruning validator's disk filled while its follower was down. The operator grew the disk, as the runbook says. The node went on waiting for the follower until it was restarted.

**Cause.** The room was measured once, at the start.

**Fix.** It is measured in each round of the wait.

**Cost.** None.

**Test.** `a_validator_that_waits_on_a_full_disk_goes_on_once_the_disk_is_grown`.
