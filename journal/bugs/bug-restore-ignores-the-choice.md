# `restore` gave a node the blocks that its `choice` gives up

Suspected by the independent test of backups, from the code, and then reproduced. It broke O6 and O14.

**How it showed.** A node had chosen an earlier block than its backup's last. `restore` added the later ones and exited with 0, though a node refuses to start on those.

**Cause.** It compared the backup with the node's headers alone.

**Fix.** It checks the backup's headers at the chosen block and the next. If the choice gives up either, the node takes only shares, and the exit code is 1. A backup of the other chain that ends below the chosen block shows nothing, and the node finds that conflict itself.

**Test.** `a_restore_gives_a_node_no_block_that_its_choice_gives_up`.
