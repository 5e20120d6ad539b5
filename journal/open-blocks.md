# A block that is open

**Problem.** A final slice gives certificates, and no commit, header or live id shows it until its block is closed. Everything that went by "the last committed block" would drop those payments:
a new genesis, a choice of chain, a halt, a backup, a lone node. The first trial of slices synced a proof that nothing read.

One rule of slices keeps this small: a block's first slice gets a vote only once its parent has its own finalization. So a node has at most one more thing to know, its newest final slice (`node/sync/open_slice.rs`).

## Where the proof is kept

| Option | Verdict |
|---|---|
| The engine's journal | A follower has none, and no backup may have it |
| Two files of their own | They never wait behind the log's writes. But backups copy files that only grow, so these would need a section and a rule for merging |
| **A record in the block log, and `data/open`** | **Built.** Backups and restores carry the record with no new code. The file shows that the log has lost its end, as `data/headers` does for blocks. The two syncs run side by side |

The file has two slots that are written in turn, and is made at the first slice. The data format went to 6, so 0.3.0 refuses the folder and cannot leave a slice out in silence.
A backup's inventory counted any stored block of a height as that block. A slice would have hidden its block's loss, so slices no longer count.

## A choice of chain

The first design let `height` and `hash` name a slice. Five things follow hashes down from the chosen block or compare heights with it, and each would have gone wrong:
shares, snapshots from before the choice, changes that it undoes, the note that a node was behind, and the mark of a validator that has not voted since. The last could have let a wiped validator sign twice.
So the line names the last whole block as before, and `slice` is a field of its own. The block in the choice's view closes that slice with nothing added.

A node with an earlier slice goes along. One with a later slice refuses: at the start if it has the chosen slice's header, and otherwise as soon as it has fetched that, which is before it signs.

## Conflicts

Two headers of one height conflict unless the earlier could be a slice of the later, by its parent, time, carried state, number and counts. Headers cannot show that one list of entries begins another.
So whoever has the longer list checks the shorter one's root: a node that fetches a later slice or the close, and a node that a peer shows an earlier slice.

A node that skips its open block by a snapshot never has that block's entries. So it shows its slice to every peer, without waiting, and they halt if it is not theirs.
**Not covered:** if all of them have pruned that block, only the headers are compared. A second chain whose block has the same parent and time, and more entries, then goes unnoticed.

## Exports

The last slice counts as its block, and gives the state that an empty close would. `--through` takes its height. We weighed a flag for the slice's number, but `join` already compares every operator's balances.
A slice carries a root too, and could settle one more state. That is not used, so no proof of a settled state is ever a slice's.
Any sign that the block was closed, or had a later slice, makes the export say that it falls short.

`--in-export` reads the slice's transfers from the lone node, and proves each position under the export's own header. Putting them in `proof.json` would have shown them to every client.

## The gateway

- **Look-ups** use an index of the slice that is built only when someone asks, and then only for the new entries. A row that had expired before the slice's time is left to whole blocks.
- **A second submission** at another gateway would be admitted again, and wait for the close. The mempool asks the slices' summaries, and treats it as a repeat. It is not refused as a duplicate, which would cost a round trip.
  At first that came before the rule's verdict, so a stranger who named its own key could learn whether a guessed id was in the slice.
- **Freshness** gives a slice only if asked. The Rust client asks when it needs only the fees, the committee, or that a key is its account's first. A key that has replaced another still waits for the close.
- **`/v1/transfers/{from}/{id}`** and proved balances at first waited for the close. They [no longer do](slices-on.md#nothing-that-a-client-waits-for-needs-the-close).

`tollway pay --key` took a median of 107 ms and at most 140, from its start to its exit. That of 0.3.0, which waits for the close, took 307 and 1,024, and verified every certificate.
Those were 15 payments each, in turn, at four validators that slice on one machine, with no delay between them, no burn and 300 other transfers a second. The new program was a `dev` build, and the machine was busy.

**Tests.** `operating/open_block.rs` backs up, restores, exports and asks `--in-export`, with real processes. The rest are in `simulate/tests/open_blocks.rs`. Its exports write a simulated disk out after a power cut, and run the real `export-state` code on it.
Ten parts were switched off in turn. Nine failed a test at once, and the tenth, comparing the slice's header, got a test of its own.
