# Following a majority

**Problem.** With 33 of 100 validators out, every quorum needs the slowest honest one. On 100 machines a commit then took 254 ms where it took 80 in calm. The slowest machine spent 39 ms checking batches, 43 deriving
and 28 on its second vote, where the median one spent 2, 9 and 3 ([every step](time-to-commit.md#every-step)). [Vote safety](../docs/design/vote-safety.md#following-a-majority) has the rule that was built.

One vote said three things: this block has no rival, it is valid, and it is stored. Only the first needs a quorum.

## How many to follow

With a threshold of w, f silent validators look just like f liars beside slow honest ones. So whatever is spared is also taken from what a certificate proves.

| w, among 100 | Slow validators spared, with 33 silent | Honest validators that are sure to have done the work |
|---|---|---|
| 67, as before | 0 | 34 |
| **51** | **16** | **18** |
| 34 | 33 | 1 |

A majority is the least that outlasts f liars and the ⌊(f + 1) / 2⌋ lost disks that history survives. A unit test checks that for every size.

## The second vote

| | Way | Verdict |
|---|---|---|
| Own disk | Only the first vote follows. The second waits until the block and its batches are on this disk | Safe beside 0.3.0. But a slow validator still derives or fetches the block before any commit |
| Blind | Save before the first vote, and cast the second as soon as the block is notarized | It needs a protocol version. The save comes before the votes, not beside them, and a lying leader's blocks must be saved with no cap |
| **A majority's word** | Save beside the votes, as before, and then say so. The second vote waits for this disk, or for a majority's word | **Built.** It costs one more round of 300-byte messages |
| A majority's second votes | The word "entered" stands for "saved" | No new message, but one more message delay for the slowest voter. Not built |

**No protocol version is needed.** Both votes mean what they did: a *notarize* shows validity, and a *finalize* shows that enough disks have the block. Nodes of 0.3.0 never give the word, so they never count towards it.
The word travels among the cuts, where 0.3.0 drops what it cannot decode. It could not go with "entered", since 0.3.0 disconnects a peer for over eight bytes there.
The blind way is not safe in a mixed network, since a *notarize* of 0.3.0 leaves before its block is saved. The model finds that one such validator among ten is enough to lose a disk of the margin.

[The trial](trials/following-trial.patch) has the first two ways, as `TRIAL=own-disk` and `TRIAL=blind`.

## What a validator needs in order to follow

- **The header.** Votes name only a hash. A cut is not tied to that hash, so a lying leader could give a false height or root in it. The word therefore is the header itself, which the hash proves whoever sends it.
- **The carried state.** It compares the header's summary with the states that it holds. So P5, A13 and invariant 5 are as they were, and a divergence that has not been noticed yet also stops it.
- **Its own clock.** Otherwise 51 fast clocks could commit a date that stops the chain, where it took 67.
- **To be within four blocks.** With k = 8 it could hold the state while its status says that it is behind.
- **A vote's own connection.** False shares decide what a sealed vote opens to, so opened votes are not counted.

**After a restart** a validator must answer for the height of every *finalize*, and may not have saved the block. The old bound was the committed height plus the number of open votes. That is too low if a term's first block
is far above the last commit, since the engine certifies that one without its parent. So a term's first block is finalized unsaved only on a committed parent, and each other unsaved block counts as one above the highest before it.
Keeping heights in the journal would have changed its format. Fetching the header could wait for ever for a block that no node has. The bound is exact while each view has a new height, and only too high otherwise.

**A committee's last block** makes its voters answer "handed over", after a restart too, and its header does not show that it is the last. So nobody gives the word for it. Other blocks of a change are followed: the word is given only once the change is on disk.

**`export-state`** needs a block and its proof in one folder. A power cut could already leave the proof with a validator that lacks the block, and following makes that likelier. Nodes bring the two together with no quorum, so the recipe now begins by starting them.
As before, if only the client and lost disks ever had the finalization, an honest disk has the block but no export includes it.

## Measured

Seven validators with a core each, 12,000 transfers a second, round trips of 24 ms and syncs of 1.5 ms. One honest validator is stopped for 75% of the time, about 4 ms at once, and the first two leaders fail. The flood is
`paid-flood,no-capacity,deny-holdings,no-votes`. It is one `dev` build with switches, in turn, three seeds each, on cores that builds shared at the lowest priority. Each run judges 16 blocks, so differences under 10 ms are noise. Only one further run was audited, and it was clean.

| Mean time to commit on the median validator, ms | Killed | Flood | p99, killed | p99, flood |
|---|---|---|---|---|
| Before | 104, 93, 117 | 156, 132, 154 | 668, 641, 677 | 785, 728, 780 |
| The first vote follows | 114, 101, 110 | 132, 122, 164 | 687, 665, 663 | 719, 654, 799 |
| **Both follow, as built** | **99, 100, 106** | **124, 133, 128** | **668, 654, 656** | **714, 750, 733** |
| Neither, and the first vote is not synced | 117, 95, 103 | 141, 132, 125 | 686, 665, 684 | 768, 727, 732 |
| The first follows, unsynced | 97, 104, 108 | 140, 115, 123 | 677, 672, 681 | 840, 688, 658 |
| Both follow, unsynced | 88, 87, 105 | 122, 109, 125 | 648, 647, 704 | 735, 708, 862 |
| Blind, unsynced | 90, 86, 96 | 117, 112, 134 | 656, 656, 638 | 813, 703, 798 |

- **The first vote alone gains nothing that shows,** since the second then waits for the same work.
- **Both together take 19 ms off a commit under the flood, and 3 with two killed,** which is within the noise. Following saves the slow validator's work less one message delay, and that work was only 19 to 46 ms here. Among 100 it was 82 ms. [Run there](runs/following-among-100.md), a commit was a third shorter with 33 killed, and the p99 under lies did not improve.
- **The word is as quick as the blind way,** and needs no version.
- The gaps at the onset did not change: 0.6 to 1.2 s after the kill, and 1.4 to 2.3 s under the flood.

## The first vote's sync

A *notarize* needs no sync if the journal has this validator's *finalize* in the view before. The disk then shows that the view was entered, and the guard bars a second vote there whatever the others answer. The fence must not take its absence for an old disk.
Both models pass with crashes that lose such a vote, and find counterexamples if the entry is unsynced or the guard ignores its own disk. It gains about 9 ms in the table, which is two syncs in series.
The late vote on slow disks showed in 1 of 87 seeds, where it had in 18 of 64.

**It is [built](trials/unsynced-first-vote.patch), and not kept,** for two reasons.

- A stop of every validator loses the vote, and 0.3.0 takes that for a lost disk. So a network that went back to 0.3.0 stopped for good. A stopping node should save its journal first, and going back after a crash needs a new data format.
- With every sync at 250 ms, a leader lasts a little longer before its last eviction. That came up to 11.9 s after the disks slowed, where it was 10.7, and failed `a_network_that_suddenly_slows_keeps_committing_and_stops_evicting_within_ten_seconds`. The bound should rise sooner first.

## How often a payment waits for the slowest machine

With f validators out:

| Wait | Before | Now |
|---|---|---|
| A quorum's answers on freshness | Beside the wait for the block, while promises last. Intake took 1 to 2 ms on the median validator | The same. It will show once the wait for a block is short |
| A quorum holds the batch | Only for a batch that the leader may not cut ahead | The same. Readiness at a majority would let liars scatter to fewer holders |
| The parent is notarized | Only once a view outlasts an interval | Rarer, since views are shorter |
| It checks the last batches, and derives | Always | **No** |
| It signs and syncs its *notarize* | Always | Always |
| It saves the block | Beside its vote, and longer on a slow disk | **No** |
| It signs and syncs its *finalize* | Always | Always |
| The guard's round, under false shares | One message delay: 20 to 24 ms under the flood, against 2 | The same |

So two waits are left on an ordinary commit's path, and a third under false shares. A validator could check the share that each peer reveals of its own vote, and leave out those that fail. That would beat the rig's liars only: a real one would give each receiver
that one true share. A cure needs a commitment to each share, which [doubles the message](sealed-votes.md).

## What it costs

- Resting, leaving the signature duty and the wait before applying a write set were not measured with following, so they stay. The trial has switches for them.
- A notarization shows that 18 honest validators derived the block, and a finalization that 18 honest disks hold it. Both were 34.
- A lying leader can show its cut to only 18 honest validators (`bare-majority`). The other 49 follow, and must each fetch the block before they can serve it. They are too few to evict that leader. Before, it could do so to 33.
- Each view has one more message from each validator to each other.

## Checks

`crates/rig/tests/fence_model/following.rs` visits every state of one view among 5 to 11 validators, with any number on 0.3.0. One vote or one disk fewer breaks it.
The simulation reads each honest validator's disk as it gives the word or votes to finalize, its states as it votes to notarize, and its answers about freshness afterwards (`simulate/grounds.rs`).
With `--slow-voters`, validators followed to notarize in 78 of 80 seeds, and finalized a block that they lacked in 64. Five planted bugs each break one condition.

Slow derivation also showed an older fault. After an outage, a validator whose status went from "cut off" straight to "behind" voted for a block that it had derived meanwhile. A *notarize* now waits until the node is no longer behind.

**A wrong guess.** The liars that withhold votes at first still gave the word, which made their attacks easier to bear than a real liar's. They now ration both alike.
