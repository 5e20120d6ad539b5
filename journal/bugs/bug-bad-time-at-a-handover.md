# A moment of bad time at a handover stopped the chain for an hour

**Found by** the independent test of the core, on 0.4.0.

**How it showed.** Four validators' clocks were an hour ahead for 4 s, in which a change of limits came into force. The new committee committed blocks dated an hour ahead, and then waited for the clocks. The same step four blocks later stopped nothing.

**Cause.** A validator [doubts a step of its clock](bug-fast-clocks-stop-the-chain.md) for 10 s. That doubt was kept for each committee, and a new one believed the clock as it found it.

**Fix.** Each committee goes on with the last one's clock, so there is one for the process. A joiner has had its own since it started.

**Cost.** None.

**Test.** `the_chain_goes_on_after_the_clocks_were_an_hour_fast_for_the_moment_of_a_handover`.
