# An eviction that half of the validators had voted for stalled the chain for 4 s

Found by a failing test, when another fix changed what its seed drew. It broke the 4 s that the test allows between two blocks.

**How it showed.** Every sync of seven validators suddenly took 100 ms. In about one seed of six, with or without that other fix, no block came for 4.4 s. In the rest the longest gap was 0.64 s.

**Cause.** A majority complained, and gave the block under way one more bound. Four validators voted to end the term. The other three had just learned of the slow disks, which made their bound and so their grace 2.8 s.
A vote to end the term bars its voter from finalizing, so nothing could commit. But the four now had the longer bound too, their complaints lapsed after 2 s, and the eviction had to begin again.

**Fix.** The grace is at most the bound as it stood when the majority formed. And a validator that has voted to end the term goes on complaining until that view commits after all.

**Cost.** An honest leader that a majority has already complained of is evicted a little more often as disks turn slow. Not measured.

**Tests.** `the_grace_does_not_grow_with_the_bound` and `a_vote_to_end_the_term_keeps_its_complaint_alive_until_the_view_commits_after_all`, in `crates/core/src/leaders/tests.rs`.
`a_network_that_suddenly_slows_keeps_committing_and_stops_evicting_within_ten_seconds` showed it, and is unchanged. With the fix, none of 40 seeds of that case has a gap over 0.7 s.
