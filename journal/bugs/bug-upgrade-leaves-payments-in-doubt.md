# After an upgrade, the old validator that the guide said to keep could resolve no payment

Found by an independent tester. It broke O7 and C3.

**How it showed.** After an upgrade from the release whose block log has format 3, `resolve --in-export` exited with 4 for paid and unpaid payments alike. With an old follower it gave 0 and 3.

**Cause.** A lone validator of that release serves no blocks, and the guide said that any node would do.

**Fix.** The guide says to keep a follower for that upgrade, and to add one first. The old program cannot be changed. The same tester read two more flaws in the guide, which are mended too. The table of backups lacked an export's `proof.json` and
the `choice` line. And to set `first_height` while a node was still fetching gave up blocks that validators held.

A second tester stopped the follower 2 s before the validators. It had every payment, but not the last empty blocks, from which `resolve` starts. So the guide now gives the order of stopping too.

**Cost.** None.

**Test.** None, since it needs the old program. The second tester's run in which the old follower stops last is the recipe as it now stands.
