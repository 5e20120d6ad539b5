# The recipe for a live backup mended no damaged file

Found by an independent tester. It broke O4. An [earlier fix](bug-live-backup-cuts-a-file.md) caused it.

**How it showed.** An old file of blocks was zeroed on the only follower, and a snapshot of the volume had it whole. The guide's `cp -an` passed over it, and no node served its payments. The guide's next step gives such blocks up.

**Cause.** That recipe replaces nothing, so that it cannot cut the newest file short.

**Fix.** The guide has a second step, for gaps that remain. It writes the backup over each file that differs, without shortening it, and first keeps a copy, since it may be the backup that is damaged.

**Cost.** None.

**Test.** `the_recipe_for_mending_files_from_a_backup_cuts_none_short_and_keeps_what_it_replaces` runs the lines of the guide.
