# `backup` dropped a follower's only copy of old blocks

Found by the independent test of [followers' pruning](bug-follower-prunes-the-only-copy.md). It broke P8, D7 and D13.

**How it showed.** A follower with a `retention` kept blocks that no validator had. It lost that file. The next `backup` dropped them too and exited with 0, and after `restore` no node had them.

**Cause.** `Inventory::has_expired` judged a follower's file by its age alone. The note in `data/held-by-validators` could not have helped: it named the first of the follower's *own* blocks that the validators lacked, and so skipped a lost file.

**Fix.** The follower notes each run of heights that the validators keep, whether or not it has them. A file leaves the backup only if those runs, or the backup's own shares, cover its blocks. The same holds for a validator's blocks from before it had a seat.

**Cost.** A follower with no notes, such as one that still runs 0.2.0, loses no file from its backup.

**Tests.** `a_backup_keeps_the_only_copy_of_expired_blocks_that_a_follower_has_lost`, and `blocks_that_the_validators_have_sealed_leave_a_follower_and_then_its_backup` for what must still leave.

**A related suspicion, by reading.** A follower with a `retention` does not fetch a lost, expired block from another follower, since `Retention::floor` goes by age. That loses nothing. The other follower keeps the block until the validators have sealed it, and they fetch every unsealed block, whatever its age (`Retention::wanted`).
