# A moment of fast clocks stopped the chain for as long as they were fast by

Found by an outside reviewer. It takes over f wrong clocks, so it broke no promise, but one bad time server can do it. Fixed for a passing error. **Open** for a lasting one.

**How it showed.** Three clocks of four were an hour fast for 2 s. A block took that time, and no later one got a vote for an hour, while every status said `voting`.

**Cause.** Validators believed their clocks at once, and a block's time is final.

**Fix.** A validator doubts a step of its clock for as long as the step is large, up to 10 s, and meanwhile dates and judges blocks by the earlier time (`core/clock.rs`). A step that
a committed block confirms is believed at once. The limit was five minutes at first. An independent tester then stopped payments for 122 s, by correcting the slow clock of a validator that the quorum needed.

**What stays open, and why no fix keeps the promises.** If a quorum starts with fast clocks, or keeps them for over 10 s, a block B is committed with a time an hour ahead, say. Once the clocks are right, the chain waits
for that hour. A fix would have to do one of four things:

1. **Not commit B.** Validators that start with clocks an hour fast see exactly what they would see after being off for an hour, and then they must go on (R2). A step that lasts looks just like the correction of a slow clock.
   A longer doubt only moves the limit, and holds payments up after each true correction. Letting the chain's time catch up slowly is the same trade, since no transfer is admitted until it has.
   Clients' expiries could tell the two cases apart, but anyone can sign any expiry, and the chain's time has to pass without clients too, so that a transfer can be shown to have expired (C3).
2. **Undo B.** Its transfers have certificates (P1).
3. **Date the next block before B.** A1 forbids it, and for a reason. By B's time validators have signed that transfers expired unpaid, and their senders were told that it is safe to sign again. With an earlier time the old bytes could be
   ordered too, and pay twice (A4, C2). To refuse all that expire before B's time is to refuse every transfer signed by a right clock.
4. **Date it after B, ahead of the clocks.** A1 forbids that too. Every transfer signed by a right clock would be expired in it, since none lives over a minute, so payments would still stand. Clients would have to
   sign by the chain's time instead, and an expiry would no longer limit for how long signed bytes can be spent by anyone's clock.

The next block is dated either before B or after it, so there is no fifth way within one chain. Outside it there is [a new genesis](../../docs/operate/disasters.md#the-last-resort-a-new-genesis), which keeps every balance.

Meanwhile every validator says that it is not voting, `activity` gives the reason and the wait, and `ClockBehind` fires. Nothing is lost.

**Cost.** If the clock of a validator that the quorum needs is rightly stepped forward, blocks are dated in the past for up to 10 s, and transfers signed by the
new time may be refused meanwhile. A lone validator whose clock is set back now waits for it too.

**Tests.** In simulation: `the_chain_goes_on_after_most_clocks_were_an_hour_wrong_for_a_moment` and `validators_say_why_they_wait_after_a_block_was_dated_an_hour_ahead`.
`known_bug_payments_wait_for_the_clocks_to_reach_a_block_that_was_dated_ahead` shows what is open.
