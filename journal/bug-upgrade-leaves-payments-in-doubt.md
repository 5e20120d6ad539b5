# After an upgrade, the old validator that the guide said to keep could resolve no payment

Found by an independent tester. It broke O7 and C3.

**How it showed.** After an upgrade from the release whose block log has format 3, `resolve --in-export` exited with 4 for paid and unpaid payments alike. With an old follower it gave 0 and 3.

**Cause.** A lone validator of that release serves no blocks, and the guide said that any node would do.

**Fix.** The guide says to keep a follower for that upgrade, and to add one first. The old program cannot be changed. The same tester read two more flaws in the guide, which are mended too. The table of backups lacked an export's `proof.json` and
the `choice` line. And to set `first_height` while a node was still fetching gave up blocks that validators held.

**Cost.** None.

**Test.** None, since it needs the old program. The tester's run with an old follower is the recipe as it now stands.
