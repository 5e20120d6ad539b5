# A halted node with the other chain's checkpoint served no block

Found by the independent test of the fixes for second chains and changes. It broke R17 and A19.

**How it showed.** A node that had the other chain's `epochs.json` halted, executed nothing, and answered `not_ready` for its own blocks and certificates.

**Cause.** The checkpoint has changes that the node's blocks do not record, and a running node could not forget a change. Its blocks were judged by the other chain's committee.

**Fix.** A node that halts drops the epochs that its last block should have recorded and has not (`ChainSpec::forget_foreign_epochs`). One that starts halted takes only addresses from a checkpoint.

**Cost.** One more atomic read for each look-up of an epoch.

**Tests.** `a_node_that_halts_with_the_other_chains_checkpoint_serves_its_own_blocks_without_a_restart`, `a_pruned_node_that_halts_with_the_other_chains_checkpoint_takes_its_snapshot_back` and `a_node_with_the_other_chains_checkpoint_halts_that_chain_and_executes_its_own_after_a_restart`.
