# On a server that ignores conditions, a late write emptied a backup

Found by an independent tester. It broke D10 and O14.

**How it showed.** A gateway answered the first write of the index with 504, and the server carried it out after the run. `backup` had exited with 0, and `restore` found nothing.

**Cause.** The index had one name, and only the server's conditional writes kept its versions in order.

**Fix.** Each index is written again under its number and hash, in `tollway-indexes/`, and the highest counts.

**Cost.** A few more requests a run. Keys that may not list the bucket restore by the usual name alone. Runs that overlap on such a server are still not safe.

**Tests.** `a_late_write_undoes_nothing_on_a_server_that_ignores_conditions`.
