# A validator whose disk hung said `voting`, if the quorum needed it

Found by an independent tester. It broke O9.

**How it showed.** Two of four disks hung in a sync, or one did while another validator was down. Nothing committed, and every running validator said `voting`. `NotVoting` was silent, and nothing said whose disk it was.
Over f were faulty, so only the status was wrong.

**Cause.** Only being left behind showed a hung disk, and that needs the others to commit. A sync was timed only when it ended.

**Fix.** A validator notes when each change to its vote journal begins, and each save of a block that a vote waits for (`node/disk_waits.rs`). Once the oldest has lasted 10 s and six of its usual syncs, it is not voting,
and `activity` says `waiting for its disk`. The others' `tollway_validators_voting` falls with it. It votes again as soon as the write ends.
In the tester's case, on real processes, both validators said so within 20 s, and the metric fell from 4 to 2.

An independent tester then hung only the file of headers, which each commit syncs. That wait now counts too. The simulation cannot hang one file, so that has no test, and was checked on real processes.

**Cost.** For its first 10 s a hang does not show. Nor does it while the validator has nothing to write. The bookkeeping was not measured.

**Test.** `a_validator_whose_disk_hangs_does_not_say_that_it_votes_though_the_quorum_needs_it`, in simulation, which once began with `known_bug_`. It now also demands the reason, the others' count, and a payment afterwards.
