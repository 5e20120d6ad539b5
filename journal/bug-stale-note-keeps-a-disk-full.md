# A follower on a full disk went by an old note, and never started

Found by the independent test of [followers' pruning](bug-follower-prunes-the-only-copy.md), which had caused it. It broke R2 and O9.

**How it showed.** A follower noted that the validators lacked its blocks while one rebuilt its shares. Its disk filled. Lowering `retention` then pruned nothing, though all validators were whole again.

**Cause.** A start on a full disk asked the validators only if there was no note.

**Fix.** If the note lets it prune nothing, it asks them, for up to 8 s.

**Test.** None in the project. The tester's script needs a small mounted volume.
