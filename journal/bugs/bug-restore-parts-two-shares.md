# `restore` parted a validator's two shares

Found by the independent test of the operator's tools. One bit of a first share had rotted and was backed up. A restore of the very same files left the validator unable to read the segment alone.

**Cause.** Sound shares moved to a new generation whenever theirs had a damaged file, even if nothing replaced that. A node reads one generation.

**Fix.** A generation begins only when a better file needs the place of another, and then the seat's other share moves too, sound or not.

**Test.** `a_restored_share_joins_the_generation_that_the_node_reads_and_replaces_no_file`, `a_seats_other_share_follows_a_mended_one_to_the_next_generation`.

**Cost.** None.
