# One liar's legal batch made every honest block overfull, and stopped the chain

Found by an independent tester. It broke R2, P6 and S1.

**How it showed.** With a floor of 70 and a budget of 97, a liar left batches of 390 paid transfers in its lane. No block committed for 30 s, until those transfers expired. The default floor is far above any batch.

**Cause.** A leader takes its first batch whatever its length, so that a small budget cannot stop the chain. Voters did not allow for that, and a batch cannot expire while no block commits.

**Fix.** No block of up to one longest batch is overfull, for a vote or for an eviction.

**Cost.** Where the floor is below the longest batch, a lying leader may fill a block that far.

**Test.** `a_block_of_one_longest_batch_is_not_overfull_however_low_the_floor_and_the_budget`.
