# Noticing that `data` was put back

**Problem.** Four validators were stopped, and their `data` copied. An account of 1,000,000 then paid 900,000. With the copies put back, it paid 900,000 again, and both certificates verified.
Every witness of the later votes had been restored too, so to the fence this was a power cut.

**Choice.** Each validator notes its last vote in `progress/`, outside `data`. At a start, a noted vote that the journal lacks goes to the fence as if a peer had shown it. The fence gained no rule:
up to f such validators wait out three blocks, more than f wait for good, and a `choice` lets operators go on from the backup in views that nobody has signed in.

| What to note | Why not, by reasoning. None of these was built |
|---|---|
| A count of starts, in both places | It misses a copy of a running node that is put back within the same run. And operators who try an empty disk first, and then find the right one, would have that taken for an old copy |
| The committed height | A fenced validator copies blocks from any follower, so its log catches up while its votes stay old. Damage to the log's end would also look like a restore |
| A bound written ahead, such as "below view v + 100" | It is ahead of the journal by design, so a power cut looks like a restore |
| Each vote, synced before it is sent | A second sync in every vote's path, to cover only a backup that is under a second old |

**Details.**

- The note is written in place after the vote is sent, and synced at most once a second. That is one write of 95 bytes for each vote. Its effect on a payment's wait was not measured.
- Each run replaces the file first, so one on a bad sector does not fail every start.
- Votes in the blank terms are not noted. A validator that was wiped before the first block can then still begin.
- The file is named after the network and the key. A folder that is copied for another key or another genesis has no note that counts.
- A folder that may not be written gives a warning. The first release wrote only to `data`, and such an installation has to keep running.

**Tried by someone who wrote none of it,** on real processes. No second spend was certified after any of these, on all four validators: an old `data`, one from 0.1.0, only the old votes (also with no notes), all but the votes,
and the backup copied into or over `data`. Nor with two of the four notes gone. Putting disks back and a `choice` both worked as written. One fault was found: a `progress` that linked to nothing passed for a missing note.

**Not covered.** A restore of both folders, as from a snapshot of one volume. Only something outside the machine could notice that.

**Tests.** `crates/rig/tests/recovery/backups.rs`, `a_power_cut_of_every_validator_as_it_votes_is_not_taken_for_a_restore` and `validators_that_know_their_data_is_old_go_on_only_after_a_choice`.
