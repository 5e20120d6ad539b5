# Real power loss at the peak

## The question

Does every certified payment outlive a real loss of power, of more than f machines or of all, in the middle of a block at 90,000 transfers a second? And does `export-state` then have it?

One machine cannot say. A killed process keeps the kernel's cache. `blackbox/power.py` undoes only the writes that it saw, at a few hundred transfers a second, and no change of a file's length or name.
The smallest answer takes five machines of 8 cores: four validators, which each need their cores at the peak, and one for the load, which keeps its power and so its certificates.

## The answer

**Yes. No certified payment was lost or moved,** on the nodes or in `export-state`. After a cut of all, payments took 14 to 21 s to resume.

## Method

The test was run by a model that wrote none of the code. The network had 12 million accounts, protocol version 6, and a burn of 12,000 rounds that was not calibrated for these machines.
They were virtual machines with AMD EPYC cores, 1 to 2 ms of round trip apart. A cut ended a machine's programs without closing their connections, and dropped the writes that its disk had not synced. The machines of one cut went within 110 ms of one another, and were started again 1 to 3 s later.

`tollway-rig load` sent 90,000 transfers a second throughout, and verified each certificate. Afterwards:

- **From the nodes.** A separate script read every block from each of the four, and looked for each certified row's id at its certified position. `tollway-rig audit` also replayed the ledger.
- **In `export-state`.** After each cut of all, every node's folder was copied before it ran again. That is stricter than the recipe, which first lets the nodes run together. Each copy was exported through its last block or slice, and all 12 million balances were compared with the script's own replay of the later ledger up to that position. `verify` accepted every settled export.

## Results

A position is a height and an index. The rate is of the certificates in the last 2 s before the cut.

| Code | Cut | Rate | Certified before it | The last of those | The four exports end at | No certificate for |
|---|---|---|---|---|---|---|
| 3add8689 | Two of four | 90,622 | 577,839 | 76, 40689 | | 3.3 s |
| | All, after slice 3 or 4 | 93,206 | 2,104,815 | 105, 17059 | Three just there, and one a slice later | 14.7 s |
| | All, just after a close, with each disk held to 1,500 operations a second for 4 s | About 90,000 | 5,727,690 | 157, 44868 | All just there | About 21 s, by the nodes' logs |
| 4a25cb70 | Two of four | 82,930 | 539,650 | 71, 23703 | | 2.5 s |
| | All, after slice 3 | 90,349 | 2,069,371 | 100, 11800 | All just there | 14.9 s |
| | All, just after a close, while the backlog drained | 242,530 | 2,921,079 | 109, 99247 | All just there | 13.6 s |

All 5,727,690 certified rows of the first run, and all 4,138,336 of the second, were at their positions on all four nodes. Both audits were clean, and none of the 16 exports differed from the replay in any balance.

## What only stalled

- **The pause after a cut of all is mostly execution.** Every node starts from its last snapshot, and nobody has a later state to adopt. The longest pause followed a replay from block 128 to block 157.
- At 3add8689 the load ended 10 s after its last row, before the network was back from the third cut. So 219,117 rows have no outcome. None of them had a certificate.
- At 4a25cb70 two outages fell within 32 s, and 311,273 funded rows expired and were signed again. Some waited 43 s, where oldest first would have taken 29. See [the known issue](../../docs/known-issues.md#backlog).

## What it does not show

- **Little was unsynced at each cut.** A file that was overwritten every 10 ms and never synced lost only its last 0 to 113 ms, so the disk was writing back far sooner than Linux has to. A missing sync would show only within that time. `blackbox/power.py` and the simulation lose everything that is unsynced.
- No 4 KiB block was torn, and no disk lied about a sync.
- There were four validators, so none followed a majority, and there was no liar. All transfers were plain payments.
- The third cut of each run fell between two blocks, and the place of the first within its block was not recorded.
