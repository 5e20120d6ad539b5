# One stray 404, or one late write, erased a backup

Found by the independent test of backups to S3. `backup` said that the backup had 0 files, deleted every part and exited with 0.

**Cause.** Any 404 meant that there was no backup, and the index was written with no condition.

**Fix.** A place with parts and no index is refused. Each write of the index is conditional on the one that the run read, and a counter keeps any two from being equal. A write whose answer was lost is recognised by reading it back.

**Test.** `a_stray_404_for_the_index_erases_nothing` and `a_write_of_the_index_that_lands_late_undoes_nothing`.

**Cost.** One more read of the index and one more listing. A server without conditional writes gets only a comparison before the write, so a late write can still land there.
