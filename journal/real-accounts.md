# Accounts that were opened, and have tapped

## The problem

`bench` has only accounts of genesis. Those take 8 bytes of the state, and their keys are a mapped file with checksums.
A real card is opened later and has a profile. `bench` still cannot make such accounts: it derives each key from the account's number,
which an opening does not know in advance. So `real_accounts`, an example of the ledger, measures the state alone.

## Measurements

One thread, on a machine with a load of about 100. Times vary by a factor of two from run to run, and sizes do not. The fares are taps for opened
accounts, and plain transfers for those of genesis.

| | 12 million of genesis | 12 million opened | 200 million opened |
|---|---|---|---|
| Memory | 538 MB, with the keys | 1,308 MB | 20,960 MB |
| Executing a fare | 1.0 to 1.5 µs | 4.2 to 5.7 µs | 13.5 µs |
| A snapshot | 91 MB | 870 MB | 14,513 MB |
| Its chunks that 16 s at the peak change | 184 of 184 | 917 of 1,742 | 15,259 of 28,992 |
| Most memory in a restore | 219 MB | 1,341 and 1,415 MB | Not run |

So 200 million do not fit in 12 GB. The hashes above the leaves make memory half as large again as a snapshot, and keys are 42% of both.

## What changed

- **Keys are confirmed a batch at a time.** Each signature of an opened account hashed its path to the root, one hash after another. By a profile with 3 million accounts, that
  took at least 3.6 µs a signature, where verifying one takes 8 to 14. The same check of all paths at once takes about 1.3 µs: the misses overlap, and the hashes fill 16 lanes.
  Wall times were too noisy to show it. Checking a leaf only against its own recorded hash would be quicker still, but would trust a subtree in the wrong place.
- **A restore frees chunks as it joins them.** It held all chunks beside the whole tree, which by those sizes is 2.2 GB for 12 million.

## What was not built

- **Snapshots that write only what changed.** At the peak every chunk of balances and of cells changes within one interval, so skipping chunks saves only keys and heads: under half.
  Writing changed leaves is no better. A fare changes two leaves of 128 bytes, which is twice what its block holds. The blocks are already the compact record of what changed.
  So the gain is in keeping the keys in one file that only grows, which would also take them out of memory, and in saving less often.
- **Saving less often.** `snapshot_cost` counts only balances, so a real state is due ten times too often and is saved without a pause. Counting its leaves is a small change.
  But it lengthens the replay after a restart, and there is no network benchmark to weigh the two.
- **Voting before the whole state has come.** A vote needs the balances and profiles of the block's accounts, and their keys. Any account may pay, so that needs chunks fetched on demand, under a vote's deadline.
