# A validator that had just begun to hear again called the leader silent

**Found by** `a_needed_voter_that_reads_no_frames_for_a_second_costs_the_leader_nothing`, once protocol version 7 had given its seed other timings. The bug was in 0.4.0 too.

**How it showed.** The validator complained of an honest leader, about 150 ms after it began to get frames again.

**Cause.** It blames nobody while it hears under f + 1 peers, and for 40 ms more. But each peer sends only once a heartbeat, which is 125 ms. So when f + 1 others had been heard, the leader's frame could still be on its way.

**Fix.** After such a spell, the leader has one heartbeat to be heard.

**Cost.** A validator that was deaf notices a dead leader up to a heartbeat later.

**Test.** The same one, unchanged. A unit test had demanded the complaint within 40 ms, and [was changed](../changed-tests.md#after-040).
