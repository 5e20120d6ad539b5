# A halted node with the other chain's checkpoint serves no block

Found by the independent test of the fixes for second chains and changes. It breaks R17 and A19, and is fixed in part.

**How it shows.** A node that has the other chain's `epochs.json` halts, executes nothing, and answers `not_ready` for its own blocks and certificates.

**Cause.** The checkpoint says that the node's committee has retired, and has changes that its blocks do not record. A running node cannot forget a change.

**Fix, in part.** A node that starts halted takes only addresses from a checkpoint, so a restart cures it. The process that halted still serves nothing.

**Tests.** `a_node_with_the_other_chains_checkpoint_halts_that_chain_and_executes_its_own_after_a_restart`, and for the open part `known-bugs/halted_node_with_the_other_checkpoint.py`.
