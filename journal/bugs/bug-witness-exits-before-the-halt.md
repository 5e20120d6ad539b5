# The first chain's node exited, and the second chain never halted

Found by the independent test of the fixes for second chains and changes. It broke R1, R9 and R17.

**How it showed.** A second chain's `epochs.json` was handed out, and the first chain ended within the notice of its change. The first chain's node exited just after each start, and the second chain went on certifying.

**Cause.** A block that disagreed with the known changes stopped the node at once, before it had shown its proof to any peer.

**Fix.** The node first compares chains for up to 10 s. If it halts, it stays up and shows its proof. It also [serves its blocks](bug-halted-node-with-the-other-checkpoint.md).

**Cost.** A node that meets no other chain exits 10 s later than it did.

**Test.** `a_node_with_the_other_chains_checkpoint_halts_that_chain_and_executes_its_own_after_a_restart`.
