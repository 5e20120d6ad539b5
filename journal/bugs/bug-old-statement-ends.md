# A statement that ended was over 30 s old

**Found by.** The independent stress test.

**How it showed.** With blocks every 40 ms in place of 10, a slow follower's last page left out blocks that were 41 s old.

**Cause.** The 30 s were turned into a number of blocks, by the interval in the rules.

**Fix.** The statements must also cover every block that is dated over 30 s before the tip.

**Still open.** A reader of 0.3.0 calls a mandate's line malformed. Its requests do not say its release, so a node cannot refuse it more clearly.

**Test.** The last case of `statements_must_cover_the_time_away_and_come_near_the_tip_of_a_current_node`.
