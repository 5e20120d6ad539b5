# After a power cut, the last resort dropped the last certified block

Found by an independent tester. It broke O7 and P1.

**How it showed.** A payment was certified in block 8, and every node lost power with its disk intact. Every `export-state` knew of no block above 7, and `join` accepted that.

**Cause.** A block was synced before anyone heard of its commit, but the record of the commit was not, for up to a second. A running validator learns of it again from its journal of votes. `export-state` read only the block log, until [a later fix](bug-export-ignores-the-vote-journal.md).

**Fix.** A node that is current syncs the commit before it publishes it, so whichever node gave the certificate has it on disk. One that is catching up does not wait, since it copies commits that others have synced.

**Cost.** One more sync in every payment's wait. As before, a block that only a lost or lying node saw finalized is not exported. Nor is one if every node loses power during that very sync,
though a look-up may have seen its commit in memory.

**Test.** `a_commit_that_clients_may_have_heard_of_outlives_a_power_cut`, in `crates/rig/src/simulate/tests/power_cut.rs`.
