# After an outage, older fares can wait while newer ones pass

Found by an outside reviewer. It broke P6.

**Open.**

**How it showed.** In traces after an outage, two gateways held 58,000 of the oldest fares and were served about 2,500 a block, while others ordered newer ones. With five nodes on one core that was over 90% full, one run in four
did not recover from an outage, and 31,523 fares expired. No cause was found for that but want of capacity, and it has no test of its own.

The outside check's `starved`, which fills one core likewise, kept P6 at c475940. On a busy machine it has since starved none, 4% and 40% with only the change to long terms, and half with all the fixes.
Those cost some CPU, so they may have made it worse. The two were not compared on a quiet machine.

**Cause.** After an empty block a gateway takes two whole budgets, as a burst needs. Once the others have filled up too it is served only its equal part, and it forwards nothing, since no lane has room.

**What was tried.** Nothing was built. A shallower queue would break the handling of bursts. A cut by age would go by expiries or births, which an attacker chooses. Handing accepted transfers back would break R5.
The Rust client moves a transfer that is overtaken to another gateway, which helps only those who use it.

**Test.** `known_bug_a_backlog_that_one_gateway_took_outlives_the_newer_fares_of_the_others`.
