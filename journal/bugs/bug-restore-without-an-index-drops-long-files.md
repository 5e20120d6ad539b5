# With its index lost, `restore` dropped the end of a long file

Found by the independent test of suspected bugs. It broke O14.

**How it showed.** The index and all its copies were gone. `restore` gave back only the first 16 MiB of a longer file, said so, and exited with 1.

**Cause.** Only the index had the order of a file's parts.

**Fix.** Each file of several parts has a list of their hashes, which is stored, encrypted and read back like any part. A `restore` with no index finds the lists by their lengths and first bytes.
Naming the file and offset in each part would have changed every part's hash, and sent all history again.

**Cost.** One small object for each long file. An earlier backup gets its lists at its next run, and until then is as before. A run of 0.4.0 deletes them.

**Test.** `a_file_of_two_parts_is_restored_without_the_index`.
