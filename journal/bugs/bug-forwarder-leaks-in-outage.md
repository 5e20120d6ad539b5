# A gateway that forwarded leaked memory while the chain stood still

Found by an outside reviewer. It broke S1.

**How it showed.** With two validators of four down, a follower with 35,000 transfers under way grew by 66 to 113 MB a minute.

**Cause.** Every 350 ms it took them back and forwarded them again, and kept each emptied record until a block committed.

**Fix.** The change to [one review for each block](../forwarding.md#a-broken-promise-and-its-three-causes) removed both: nothing is taken back while no block commits, and an empty record is dropped at once.

**Cost.** None beyond that change's.

**Test.** `while_a_block_is_late_nothing_is_taken_back_and_no_lane_is_sent_a_copy`.
