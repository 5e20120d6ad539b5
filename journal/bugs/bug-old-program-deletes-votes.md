# One start of 0.1.0 on an upgraded folder deleted its votes

Found by the independent test of the operators' tools. It broke O8, O10, R2 and P8.

**How it showed.** After f + 1 validators were started once with the old program, the chain did not go on.

**Cause.** Release 0.2.0 changed the vote journal's layout, and left the label at format 4. So 0.1.0 opened the folder, and removed the journal as damaged.

**Fix.** A start relabels the folder as format 5 before it opens the journal. It does so in place, and after it has pruned for room, so a full disk does not prevent it. Format 4 still opens, restored or not.

**Cost.** Release 0.2.0 refuses the folder too, so there is no going back. A folder that only 0.2.0 has run on is still open to 0.1.0.

**Tests.** `a_start_relabels_the_folder_so_that_earlier_releases_refuse_it`.
