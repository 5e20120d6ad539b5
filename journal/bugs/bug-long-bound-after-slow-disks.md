# After a spell of slow disks, a term that failed could hold the chain for minutes

Found by seed 9400972 of the simulation. It broke R2, which the simulation allows 60 s.

**How it showed.** Three disks of four took 953 ms a sync for 5 s, among other faults and with one liar. The chain then stood still from second 17 to 126, which is 88 s after the last fault ended.

**Cause.** The leaders' bound and the engine's timeouts [follow the median of each validator's last five syncs](bug-slow-disks-outlast-every-view.md), and a chain that stands still makes none. So the bound stayed at 29.5 s.
The next leader was down when its term began, and missed the certificate that began it. The engine sends that again only when it repeats a vote to end the term, which under the long timeouts took until second 96.
By then the others had voted to end that term, and the leader's own vote for that took one more bound.

**Fix.** If one of a validator's last five syncs took 250 ms or more, and its journal makes none for 5 s, it writes the copy of its last vote again, syncs that, and counts the time (`Journal::keep_last_vote`).
Three such syncs bring the median down, 15 to 20 s after the spell. The figure is still a measurement, so a disk that stays slow keeps its long bound, and no peer has a part in it.

**Cost.** At most one more sync in 5 s, on a disk that was slow and is idle. A vote that is sent meanwhile is copied after that sync.

**Limits.** A validator that has sent no vote since it started has no copy to write, and keeps its figure until it votes. One whose spell began after its last vote does too. The seven of its own syncs in the bound are
not timed again. On a real disk, writing in place may be quicker than the journal's syncs. That was not measured.

**Tests.** `the_chain_goes_on_within_a_minute_after_a_spell_of_slow_disks`, and `stale-sync-time.ron` in `every_plan_that_once_failed_passes`. That plan has syncs of 4 s and lost votes, and no liar.
It failed with 19 seeds of 20 before the fix, and with none after.
