# A saved snapshot was never compared with the chain

Found by an outside tester. It broke P5, R7 and R9.

**How it showed.** A validator restarted with another chain's snapshot in its folder, just after the true root was committed. Until the next block it
gave a false balance and proposed a false root. A follower went on reloading such a file, and offered it to its peers.

**Cause.** A snapshot's proof was checked against genesis alone, and both chains have the same keys. The chain took its first state as settled, and
compared only the later ones with committed roots.

**Fix.** The chain compares its first state with the block that carries its root, before it gives a tip. At each start and each repair, a snapshot
whose proof conflicts with the node's blocks is neither loaded nor offered, and its file is left alone. It proves that two chains exist, so the node
halts, unless the operators have already given that chain up. `export-state` refuses such a snapshot by name. An independent tester got one exported that was a few blocks ahead
of the node, so it also refuses any that the blocks do not reach (`a_snapshot_that_is_ahead_of_a_nodes_blocks_is_not_exported`).

**Cost.** One comparison of roots for each event of the chain. Not measured.

**Tests.** `a_state_from_another_chains_snapshot_diverges_at_the_block_that_carries_its_root` and
`a_validator_that_finds_another_chains_snapshot_in_its_folder_halts`.
