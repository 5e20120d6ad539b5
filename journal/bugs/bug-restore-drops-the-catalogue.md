# `restore` lost a block as it mended another

Suspected by the independent test of backups, from the code, and then reproduced. It broke P8 and D10.

**How it showed.** A node's file had two damaged records: a batch, and the edit that announces a block. The node's catalogue still listed that block. The backup had only the file's start. `restore` mended the batch, and the block was gone.

**Cause.** A file that was united from two copies got no catalogue, so the node went by the edits.

**Fix.** It gets a new catalogue if either copy's lists something intact that a scan would miss.

**Cost.** Three more scans of a file that is united.

**Test.** `a_restore_that_mends_one_block_keeps_another_whose_edit_has_rotted`.
