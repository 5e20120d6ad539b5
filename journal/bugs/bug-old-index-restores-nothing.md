# One flipped bit in an index without a copy could cost the whole backup

It was a known issue, and broke D8 and O14.

**How it showed.** A backup that only 0.2.0 had written restored nothing if its index no longer parsed, and left out a file whose name had rotted there.

**Cause.** The index was taken for the only record of what the parts are. [Two](bug-index-has-no-copy.md) [fixes](bug-restore-believes-a-rotten-name.md) had each handled one kind of rot.

**Fix.** An index that no checksum vouches for is only a hint (`salvage.rs`). Each file is named by its own bytes: a file of blocks has its salt in its first record and its number in every edit,
and shares, snapshots and changes have their manifests or hashes. The hashes in the index's text, each found by either half, give the order of a long file's parts. A part that the text does not name is tried as a file by itself.
That replaced the search among names that differ by one bit.

**What the bytes do not say.** The order of the parts of a file over 16 MiB, if the index has lost their hashes. The name of a file that is itself damaged, if the index does not parse.
`restore` then gives back all the rest and exits with 1, and `backup` changes nothing. Without an index, `restore` also exits with 1 if the files do not add up to a whole node.
Ordering such parts by their offsets and Merkle leaves would be possible, and was not built.

**Cost.** Such a backup is read twice, and three times if its index does not parse. One `backup` gives it a sound index.

**Tests.** `rot_anywhere_in_an_index_without_a_copy_costs_nothing_and_a_backup_mends_it`, `without_any_index_a_restore_gives_back_what_it_can_and_fails_for_the_rest` and the others in `backup_faults::indexes`.
