# A validator whose disk hangs says `voting`, if the quorum needs it

Found by an independent tester. It breaks O9.

**Open.** Not tried yet.

**How it shows.** Two of four disks hang in a sync, or one does while another validator is down. Nothing commits, and every running validator says `voting`. `NotVoting` is silent, and nothing says whose disk it is.
Over f are faulty, so only the status is wrong.

**Cause.** Only being left behind shows a hung disk, and that needs the others to commit. A sync is timed only when it ends. The age of the oldest unfinished one would serve.

**Test.** `known_bug_a_validator_whose_disk_hangs_does_not_say_that_it_votes_though_the_quorum_needs_it`.
