# With slow syncs, no vote was noted in `progress/`

Found by the independent test of the core. It broke R10 and P1. With syncs of 4 s on the volume of `progress/`, four validators certified a payment and stopped cleanly with no vote of that run noted. With `data/` put back, they certified a second spend.

**Cause.** Each run first replaced the note's file, which took three syncs, and only then began to write votes. Nothing wrote the last vote at a stop, and nothing watched for a volume that hangs.

**Fix.** A sound note is written in place from the first vote on, and a new file is made without a sync. Syncs of the file and of its names run beside the writes. A clean stop writes and syncs the last vote. Each call on that volume counts among the disk's waits, so after 10 s the validator logs the hang, says `waiting for its disk` and votes for no block. A failed read of the note is tried three times.

**Cost.** A stop takes three more syncs. A validator whose `progress/` hangs counts among the f.

**Test.** `votes_are_noted_before_any_sync_ends_and_a_volume_that_hangs_is_reported`.
