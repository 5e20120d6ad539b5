# One forwarder that ignored its offers starved every client of a follower

Found by an outside reviewer. It broke P6.

**How it showed.** A liar forwarded its own payments to every validator, whatever room they offered. A follower forwarded none of its 600 fares, and all expired in blocks that were 42% full.

**Cause.** A validator makes one offer to all followers, and took off it what all of them had queued. Since validators' transfers got a queue of their own, only a hostile follower could still do this.

**Fix.** The offer never falls below half of one follower's turns. Followers already take turns in the queue.

**Cost.** In an overload a busy follower is offered a little more than is served at once, and may take more back. Not measured.

**Test.** `a_forwarder_that_ignores_offers_does_not_use_up_a_followers`.
