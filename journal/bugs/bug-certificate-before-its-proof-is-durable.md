# A certificate could leave a node before its proof was on any disk

Found by the independent test of suspected losses, which cut the power of every machine as a client got a certificate. It broke P8 and O7: `export-state --through` that block failed on every node, so the last resort dropped the payment.

**Causes.**

- A block that its descendant commits has no finalization of its own. Its commit was synced and published, and the finalization reached the log only with the descendant's commit, a sync later.
- A node that was catching up synced no commit, on the belief that others had. But it gets finalizations straight from the validators' engines, before their syncs end. It served those blocks, and published the last as it became current.

**Fix.** `sync/publisher.rs` is the one way from the store to the chain. A current node syncs a commit together with the descendants and the finalization that prove it, and saves those descendants first. A recovering node syncs once, as it becomes current. The store knows the highest block whose finalization is durable, and reads of blocks and the heights in the status stop there.

A sync for each group while recovering would be simpler. But a node must reach a block that was the latest a second ago to become current, and with a second sync on that path a slow disk might never get there.

**Cost.** A block that its descendant commits waits until the descendant is saved, and the two then share one sync where they took two. Becoming current takes one more sync. A read of the newest block of a node that is catching up waits for the log's next sync.

**Tests.** `a_block_that_its_descendant_commits_is_published_only_once_that_proof_is_durable` and `a_node_that_is_catching_up_shows_only_blocks_whose_proofs_are_durable`. Both look at what a power cut would leave at each answer.
