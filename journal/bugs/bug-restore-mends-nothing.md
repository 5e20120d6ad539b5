# The recipe for a live backup mended no damaged file

Found by an independent tester. It broke O4. An [earlier fix](bug-live-backup-cuts-a-file.md) caused it.

**How it showed.** An old file of blocks was zeroed on the only follower, and a snapshot of the volume had it whole. The guide's `cp -an` passed over it, and no node served its payments. The guide's next step gives such blocks up.

**Cause.** That recipe replaces nothing, so that it cannot cut the newest file short.

**Fix.** For gaps that remain, the guide says to run the backup as a further follower, from which the node fetches what it lacks. That needs a restart, and so [another fix](bug-restart-forgets-damage.md).

A script that wrote the backup over each file that differed was tried first, and undone. A second tester showed that it kept a catalogue which the node had written of the damaged file, and that it spread a flipped bit of the backup to a sound file.

**Cost.** Mending takes one more node for a while.

**Test.** None of its own, since only the recipe changed. Fetching a gap from another follower is tested in `crates/cli/tests/operating/gaps.rs`.
