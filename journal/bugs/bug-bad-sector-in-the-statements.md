# One bad sector left a follower without statements for good

Found by an independent tester. It broke R2.

**How it showed.** Reads of one page in `data/statements` failed with an I/O error. The follower was ready, opened the index again every 2 s, and never gave a statement.

**Cause.** No error from the disk counted as damage, so that a passing one would not cost the index.

**Fix.** After 30 I/O errors, each within ten minutes of the last, the index is written afresh from the blocks. That takes at least a minute. One that a client's read meets counts too. A full disk, or a want of files, still does not.

**Cost.** A disk that fails for over a minute and then recovers costs the index, and the time to write it. Statements are away for 2 s after a read that meets an I/O error.

**Test.** `statements_on_a_bad_sector_are_written_afresh`. No test has a client's read meet the error.
