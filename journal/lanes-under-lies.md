# Where the honest lanes' room went, with a third lying

**Problem.** Among 100, of which 33 told `paid-flood,no-capacity,deny-holdings,no-votes`, the chain ordered 150,000 a second. [Only 77,000 were honest](runs/where-the-time-goes.md), where equal parts give 100,000. So a load of 90,000 never drained.

**The trace,** from every node's counters at seconds 15 and 35 of that run. Each honest gateway had a full queue, so the client was not short. Blocks refused 870 a second, so copies were not the cause.
An honest lane got 612 a block of its equal part of 750, and a liar's about 1,030.

**The cause.** A gateway filled its lane 125 ms ahead of time, and a cut takes only what is ready. With 33 denying what they hold, that waits for the slowest honest machine.
A lane so gets 750 × (1.25 − delay / 500 ms), which is 612 at a delay of 217 ms. The liars write six parts ahead, so theirs were always ready, and they got the rest.

**Two changes.** A gateway fills its lane as far ahead as its oldest batch that is not ready has waited. And a leader always cuts a burst beyond readiness if 56 of 100 hold it, where it did so only while validators were silent.
