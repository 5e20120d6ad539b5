# A node that could not note its vote did not name the disk

**Seen.** `a_disk_that_takes_no_more_stops_the_node_cleanly` failed once in a whole run. The node stopped as it should, but its last line did not ask whether the disk was full.

**Cause.** When every write fails, the first to fail gives the reason. That is nearly always the vote journal's, and this time it was the note in `progress/`, which had a message of its own. 0.3.0 has that message too.

**Cure.** The note's failure goes through `disk::stop`, like the others. The test is unchanged, and meets this order only by chance.
