# A flipped bit in a line's key dropped that line from a statement

Found by reading, after [lines got checksums](bug-statement-flipped-bit.md). It broke A8 and A15.

**How it showed.** In a unit test, a line was moved to the key that a flipped bit would give it. The statement ended without it, and with no error.

**Cause.** A line's checksum covers its key, but is compared only if a read finds the line.

**Fix.** A second tree lists the lines that each account has in each block. A page with fewer is damage, and the statements are written afresh. Checking the
two neighbours of each range was not enough: the database merges several sorted runs, and a neighbour may come from a sound one.

**Cost.** One more key for each account in each block: 19 bytes, and 4 for each line. Up to 32 MB of buffer, and a second range for each page. The effect on
a follower's speed was not measured. Blocks that 0.2.0 entered have no such list.

**Test.** `a_line_whose_key_has_changed_inside_the_database_is_missed`. It changes the key through the database, and not in a process's memory.
