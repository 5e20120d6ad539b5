# Restoring a backup with one flipped bit replaced the follower's sound copy

Found by an independent tester. It broke O4 and P1.

**How it showed.** The only follower was backed up while stopped, and one bit of the backup flipped. Restored by the guide, the damaged file replaced the sound one. The validators had pruned, so a certified payment was on no node.

**Cause.** The guide asked for `cp -an` only [for a backup of a running node](bug-live-backup-cuts-a-file.md).

**Fix.** It asks for that always. No program can see a file being replaced while it is stopped.

**Cost.** A restore mends no damaged file. That takes [a further follower](bug-restore-mends-nothing.md).

**Test.** None of its own, since only the recipe changed. The tester's run with `cp -an` lost nothing.
