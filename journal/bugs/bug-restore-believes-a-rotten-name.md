# `restore` exited with 0 without a file whose name had rotted

Found by the independent test of [the index's fixes](bug-index-has-no-copy.md). It broke O14 and D10.

**How it showed.** One bit flipped in a file's name, in the index of a backup by 0.2.0. `restore` wrote the file under that name and exited with 0, and the node lacked those blocks. Shares and changes were lost in the same way. Writing the test showed another case: a file of blocks passes its check under any number.

**Cause.** Such an index has no checksum and does not say which files were sound, so a file that failed its check was taken for one that was damaged before it was copied.

**Fix.** A file counts as damaged in the backup if no node would give it that name, if its own records give it another number, or if it passes its check only under a name that differs by one bit. It is left out, and the exit code is 1. The message has the name, and the bytes are still there for an operator who corrects it in the index.

**Cost.** A file of such a backup that fails its check is checked again under each near name.

**Test.** `a_name_that_has_rotted_in_an_index_without_a_checksum_fails_a_restore`.
