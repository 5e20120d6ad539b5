# With its index lost, `restore` drops the end of a long file

Found by the independent test of suspected bugs. It breaks O14. **It is open.**

**How it shows.** The index and all its copies are gone. `restore` gives back only the first 16 MiB of a longer file, says so, and exits with 1. The other parts stay in the backup.

**Cause.** Only the index has the order of a file's parts.

**What would mend it.** Each part could name its file and its offset, in a new format. It has not been tried.

**Test.** `known_bug_a_file_of_two_parts_is_restored_without_the_index`.
