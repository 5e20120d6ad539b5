# One bad sector kept a whole file out of a backup

Suspected by the independent test of the operator's tools, from the code, and then reproduced. It broke P8 and D10.

**How it showed.** One sector of a file of blocks could not be read. `backup` exited with 1 and copied none of that file, so its sound blocks were lost with the failing disk.

**Cause.** It read each file in one call, and gave up at the first error.

**Fix.** It then reads a file of blocks or a share sector by sector, and treats the result like a damaged file, which never replaces a sound copy. The exit code is still 1, and each later run reads the file again.

**Test.** `a_bad_sector_keeps_only_itself_out_of_a_backup_and_only_while_it_cannot_be_read`.
