# A damaged file from a backup hid the node's sound blocks

Found by the independent test of the operator's tools. A node had been wiped and had fetched every block again. After a restore of a backup that lacked one part, it could no longer prove 8 of 9 payments. Restored into an empty folder, it showed no `gaps`, and so fetched nothing.

**Cause.** The restored file kept its catalogue, which listed records that were not there. The index kept one place for each block and commit, that of the file with the highest number.

**Fix.** `restore` appends a catalogue of what is intact, and writes the runtime's header if that was lost. The index also keeps the places that later ones replace, and a read tries each. A bare commit never stands in for one with a finalization, since that would keep the node from fetching the proof again. A block whose damaged batch is in another file than its contents still becomes a gap only when it is read.

**Test.** `damage_to_one_of_two_logs_hides_no_block_of_the_other`, `a_node_knows_which_blocks_a_restored_file_has_lost`.

**Cost.** One more scan of each restored file. An entry in memory for each further copy, in open pages only.
