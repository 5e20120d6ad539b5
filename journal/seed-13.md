# The block that no node would serve

**Problem.** Early on, `tollway-rig faults --seed 13` failed once: no node would hand over one block, so nothing after it could be
judged. The run's blocks were not kept. We suspected a bug that had been fixed meanwhile, in 04eae98: each entry of a block went out
as one HTTP/2 frame, an entry with every transfer left out as an empty one, and the client closes its connection at the 101st empty frame.

**What failed to show it.** Eight runs with that bug put back into later code all passed. That showed nothing, since the bug needs a block
with over 100 such entries, and we had not counted them.

**What showed it.** We built b6c44a9, which has the fault runs and lacks the fix, and ran seed 13 five times.

| Options | Most entries of one block that order nothing | The ledger was copied |
|---|---|---|
| None, and the code unchanged | 150, in block 44 | Up to block 43 |
| None | 38 | Whole |
| `--seconds 66` | 58 | Whole |
| `--rate 3000` | 171, in block 40 | Up to block 39 |
| `--validators 10 --rate 500` | 14 | Whole |

The seed aims faults at the next leader, so it is chance whether they stop the chain for long. In the first run they did so for about 9 s.

We kept that run's disks, and started the validators on a copy of them twice, with the same client:

| Nodes | Downloads of block 44 |
|---|---|
| b6c44a9 | All 335 failed, with `too_many_data_frames` |
| b6c44a9 and only the fix to downloads | None failed. The checker replayed all 611 blocks, and every verdict was kept |

So the same seed on the code of that time gives the same symptom, and that fix alone removes it. The first failure's own blocks are
still lost, so for that one run this is an inference. `entries_that_order_nothing_are_not_sent_as_empty_frames` now holds the fix in place.

The three runs whose ledger was copied each broke the verdict on receipts a few times, with a `duplicate` that had no twin in the ledger.
That is another bug of that time, also since fixed ([bugs.md](bugs/bugs.md)).
