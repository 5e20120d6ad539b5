# A network of one validator committed blocks that were dated ahead of its clock

Found by an independent tester. It broke A1, and by the same few milliseconds A4.

**How it showed.** After a restart, blocks were up to 241 ms ahead, where 200 ms are allowed. With two validators none was.

**Cause.** A term's first block is proposed early, and the voters wait for its time. A leader's proposal is its vote, and a lone validator has no other voter.

**Fix.** A validator that is a quorum by itself waits before it proposes.

**Cost.** If its clock is set back, its chain waits for it, as a larger network's does.

**Test.** `a_lone_validator_commits_no_block_ahead_of_its_clock`.
