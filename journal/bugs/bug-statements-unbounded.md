# A follower's retention did not bound its statements

Found by an outside reviewer. It broke S1.

**How it showed.** By reading: nothing removed a line, and lines are about half of a follower's disk.

**Cause.** The index was made for followers that keep everything.

**Fix.** Once a quarter of the blocks covered have expired, they are taken out of the statements, and a pass over the index deletes their lines between new blocks.

**Cost.** A follower with a `retention` no longer gives statements from before it. The passes were not measured.

**Tests.** `the_lines_of_expired_blocks_are_deleted_and_no_others`.
