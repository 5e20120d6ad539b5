# How far a folder reaches

**The problem.** `export-state` and `backup` each worked out where a node's chain ends, and both were written for whole blocks. Once transfers were certified in slices, each could drop them and exit with 0. Both also took "I cannot read or verify this" for "there is nothing here".

**The rule** is in `crates/datadir/src/reach.rs`. A `Point` is the end of a block or of a slice. A folder has a highest point that it *proves*, with the transfers and their proof, and a highest that anything in it *claims*. A record with a sound checksum is always a claim. Two of them lie outside the log: the slice in `data/open`, and the mark at the start of the file of headers.

| If the claim is above the proof | |
|---|---|
| `export-state` | Sets `lacks_later_block` and `leaves_out_transfers`, so `join` refuses the export |
| `backup` | Saves what there is, deletes no file whose contents it does not know, and exits with 1 |
| `restore` | Warns, and puts `data/open` back. So the restored node's export and its `choice` know of the loss too |

**What was weighed.**

- *One reader for both commands.* An export opens a stopped log through the store, and executes it. A backup judges copies of a running node's files, and remembers its verdicts in its index. They share the points, the claims and the comparison. Each still finds what is proved in its own way.
- *Exit code 1 for an export that falls short.* The last resort must work when the last block is gone for good, and its first export is how operators compare nodes. So the refusal stays with `join`, which can be overruled only by naming the height.
- *Taking all of `epochs.json` before the replay.* It may be of another chain. An export takes only the changes that its blocks have recorded, and reads the folder again if it has learnt any. That doubles its time, but only after `data/epochs` has lost something.
- *A third result of verification, for an unknown committee.* A node that lacks a change cannot know that it does, so it cannot tell that case from a false proof. Both are a claim, and neither is dropped.
- *Writing every commit to `data/open`,* as a third witness for a log and headers that both lost their ends. It would add a sync to every block. The mark is there already, and is about a second old.
- *A sixth section in the backup's index.* Release 0.4.0 would call such an index damaged. The file is listed under a key of its own, which that release passes over.

**What is left.** A loss of both files' ends within the mark's second does not show, nor does a whole `data/` that is put back. Only another node can tell.
