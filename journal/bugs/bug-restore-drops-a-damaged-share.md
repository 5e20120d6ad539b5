# `restore` left out a damaged second share

Reproduced by an independent tester. It broke O14.

**How it showed.** One byte of a second share was damaged before the backup. `restore` exited with 0 and left out the whole file, though its other rows were sound.

**Cause.** A damaged share was taken only if the node had no file of that seat, and the first share had just been put there. A share with one lost part in the backup was left out too.

**Fix.** It is taken if the node has no file of that share, with a `.damaged` mark, so that the node claims nothing that it cannot serve and makes the share again.

**Test.** `a_restored_share_joins_the_generation_that_the_node_reads_and_replaces_no_file`.
