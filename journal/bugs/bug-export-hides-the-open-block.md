# One lost file made `export-state` drop certified payments in silence

Found by the independent test of changes and disasters. It broke D21, O16 and O28.

**How it showed.** After a handover the chain stopped in an open block, and one file of `data/epochs` was lost. The export ended at the block before, and knew of none above. `join` took it, and a payee had 5,000 less. With its newest file of blocks removed and its headers cut to match, a follower at version 5 was silent too.

**Cause.** The export judged the slice, and chose the journal, before its replay had taken the lost change from `epochs.json`. A proof that it could not verify was dropped. For whole blocks, only the length of the headers showed a loss.

**Fix.** It reads the folder again whenever a reading has learnt a change, and reads the journal of every committee from the seated one on. A proof that cannot be verified is a claim, and so is the mark in the headers: see [how far a folder reaches](../how-far-a-folder-reaches.md).

**Cost.** Such an export takes twice as long.

**Tests.** `no_harm_to_one_file_hides_the_open_block_from_an_export` and `a_follower_whose_log_and_headers_have_both_lost_their_ends_is_not_taken_for_whole`.
