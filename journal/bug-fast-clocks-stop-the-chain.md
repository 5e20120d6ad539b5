# A moment of fast clocks stopped the chain for as long as they were fast by

Found by an outside reviewer. It takes over f wrong clocks, so it broke no promise, but one bad time server can do it. Fixed for a passing error. **Open** for a lasting one.

**How it showed.** Three clocks of four were an hour fast for 2 s. A block took that time, and no later one got a vote for an hour, while every status said `voting`.

**Cause.** Validators believed their clocks at once, and a block's time is final.

**Fix.** A validator doubts a step of its clock for as long as the step is large, up to 10 s, and meanwhile dates and judges blocks by the earlier time (`core/clock.rs`). A step that
a committed block confirms is believed at once. The limit was five minutes at first. An independent tester then stopped payments for 122 s, by correcting the slow clock of a validator that the quorum needed.

**What stays open.** If a quorum starts with fast clocks, or keeps them for over 10 s, a block is dated ahead. Once the clocks are right, the chain waits for them to reach it. Neither way
round that is safe and useful:

- Time cannot go back. By that block's time validators have signed absences, and have forgotten the ids of transfers that had expired. With an earlier time those transfers could be ordered, or ordered again.
- Blocks could go on from the wrong time, but every transfer that is signed by a right clock would be expired in them.

So every validator says that it is not voting, `activity` gives the reason and the wait, and `ClockBehind` fires. Nothing is lost.

**Cost.** If the clock of a validator that the quorum needs is rightly stepped forward, blocks are dated in the past for up to 10 s, and transfers signed by the
new time may be refused meanwhile. A lone validator whose clock is set back now waits for it too.

**Tests.** In simulation: `the_chain_goes_on_after_most_clocks_were_an_hour_wrong_for_a_moment` and `validators_say_why_they_wait_after_a_block_was_dated_an_hour_ahead`.
`known_bug_payments_wait_for_the_clocks_to_reach_a_block_that_was_dated_ahead` shows what is open.
