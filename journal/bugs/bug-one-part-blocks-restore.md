# One unreadable part kept `restore` from giving back any file

Found by the independent test of backups to S3. The server answered 500 for one part of a snapshot.

**Cause.** The first error ended the run.

**Fix.** A part that cannot be read counts as damaged while the index can still be read. The rest is installed, with the sound records and headers of that very file, and the exit code is 1. Running it again fetches what was left out.

**Test.** `a_part_that_the_server_cannot_read_costs_a_restore_no_other_file`.

**Cost.** One read of the index for each such part.
