# One bad sector among the headers stopped `backup` and `restore`

Found by the independent test of the operator's tools. Both exited with 1, having done nothing.

**Cause.** Any failed read of that file ended the run.

**Fix.** Both read around bad sectors. `restore` puts a new file in place if the backup has every header that they hid, and sets the old one aside. Otherwise it fills the old one and leaves those sectors alone. A file of which neither end can be read still stops the run, since nothing then shows its chain.

**Test.** `a_bad_sector_among_the_headers_stops_no_backup_and_a_restore_replaces_the_file`.

**Cost.** Room for a second file of headers, in that case.
