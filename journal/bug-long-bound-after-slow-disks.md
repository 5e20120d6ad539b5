# After a spell of slow disks, a term that fails can hold the chain for a minute and a half

**Open.** Found by seed 9400972 of the simulation. It breaks R2, which the simulation allows 60 s.

**How it shows.** Three disks of four took 953 ms a sync for 5 s, among other faults and with one liar. The chain then stood still from second 17 to 126, which is 88 s after the last fault ended. None of 80 other seeds of that plan fails.

**Cause,** in part. The leaders' bound was still 29.5 s, which is [31 of those syncs](bug-slow-disks-outlast-every-view.md), and two terms failed under it. The figure is a median of a validator's last syncs, and a chain that stands still makes few.
Why those terms failed was not found. No fix was tried.

**Test.** `known_bug_the_chain_goes_on_within_a_minute_after_a_spell_of_slow_disks`.
