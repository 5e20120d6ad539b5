# On slow disks a lying leader can ration every lane, and keep its term

Found by an independent tester, from reading. It broke P6.

**How it shows.** Where a quorum's syncs take over about 125 ms, a leader takes one batch of a lane before each third expiry, and leaves the rest. Nobody complains. Fares wait for three lifetimes of a batch, 12 s or more,
and a busy lane gets one batch in that time. It was shown on the lanes' state machine, and not on real processes.

**Cause.** On such disks a batch expires before its deadline, so only [the count of expiries](bug-slow-disks-outlast-every-view.md) judges a leader, and any batch that is taken resets that count.

**What was weighed,** none of it built. On such disks an honest leader also leaves batches to expire, in nearly every block: those that became owed after its cut.

| Idea | Why not |
|---|---|
| A batch that is taken only lowers the count by one | The liar serves a little more often, and a gateway that is sometimes late adds up to an honest leader's eviction |
| Reset it only if the block takes all that was owed two commits ago | A batch lives for only two or three such blocks, so the liar takes its one in the first |
| Let batches live longer on slow disks | It would work, since the usual deadline would apply. But their lifetime is a rule of validity, fixed by genesis |

**Fix.** The count is reset only once blocks have taken as many of the lane's transfers as last expired. An honest leader does that with its next cut, since the gateway writes them again. It goes by transfers,
because many small batches come back as one. A liar can still let a lane's batches expire twice, but it must then take a whole backlog.

**Tests.** `a_leader_that_takes_one_batch_before_each_third_expiry_is_seen_to_pass_a_lane_over`, with `a_lane_whose_owed_batches_keep_expiring_is_passed_over` as its control.
