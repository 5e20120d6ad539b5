# The last resort dropped a certified block that the same folder held and proved

Found by an independent tester. It broke O7 and P1.

**How it showed.** One validator had syncs of 150 ms, and every node was killed. Its `export-state` knew of no block above 17. Started alone, the same node committed block 18 and served the certificates of its 12 payments.
That happened in 3 kills of 9. It loses payments only if the faster nodes' disks are gone, which is what the last resort is for.

**Cause.** The block is stored before the vote, and its finalization is in the journal of votes before its commit is in the block log. A start reads the journal. The export did not.

**Fix.** The export reads a copy of the journal, checks its finalizations, and takes the stored blocks that lead to them by hash. If one is for a block that the node lacks, the last line says so, as does `lacks_later_block` with `--json`.

A second tester broke the first version twice. `proof.json` said that nothing was left out though a later block was lacking, and damage to any old file of the journal hid the rest in silence. Each file is now read by itself, the newest first.

**Cost.** The newest files of `data/votes` are copied to a temporary folder. If one that may prove a later block is damaged, the export fails until it is moved aside. A bad page at a file's end passes for a torn write, as it does at a start.

**Test.** `an_export_has_the_block_that_only_the_journal_of_votes_proves`.
