# The vote guard

**Problem.** A validator on an old disk [could sign twice](bugs/bug-old-disk-signs-twice.md), and no rule for starting can prevent that while each vote
leaves as soon as its own disk has it. [Recovery](../docs/design/vote-safety.md#never-signing-twice) has the rule that was built.

## Options

| Option | Outcome |
|---|---|
| A quorum stores every vote before it is sent | Four more message delays a block, and three times the messages. Not built |
| A note of the last vote beside the key | A snapshot of the volume restores it too. It is [kept for another purpose](restored-backups.md) |
| A separate signer | It moves the problem to another disk, and adds a service. Only it would cover a key that runs twice |
| Hold *finalize* until others hold the notarization, and bar the newest notarization | Not safe in a model: a *finalize* in view 2 conflicts with a *nullify* in view 1. Not live either: the engine journals a notarization before the block is saved, so after a power cut nobody can certify that view, and nobody may nullify it |
| Hold it until others have saved the block. At a start, q - 1 others *prove* their views, and a notarization counts once its block is fetched | Safe and live in that model. But a node fetches such a block only once it is current, which comes after the fence. And the certificates would have to be fed to the engine |
| The same, but answers are unproved, and the bound is the (q - 1)th lowest | **Built.** A high lie is left out once the honest have answered, as for fresh reads. So no signature is checked, no block fetched, and nothing fed to the engine |

Only *finalize* has to wait. A forgotten *notarize* or *nullify* is answered by not voting for blocks for a while, which a validator can always afford. A forgotten
*finalize* forbids *nullify*, which the chain may need.

## What it costs

In the simulation, with one-way delays of 10 to 15 ms, syncs of about 1.5 ms, blocks of 500 ms and no load. "Before" is the same build with the holding and the guard switched off.
The holding alone causes the first table, and the guard alone the second.

| Validators | Down | Proposal to commit before, median | After | Messages a block from each validator, before | After |
|---|---|---|---|---|---|
| 4 | 0 | 49.2 ms | 61.2 ms | 25 | 28 |
| 4 | 1 | 51.9 ms | 65.4 ms | 24 | 27 |
| 7 | 0 | 50.1 ms | 62.9 ms | 48 | 54 |
| 7 | 2 | 54.3 ms | 68.7 ms | 46 | 52 |
| 31 | 0 | 51.1 ms | 64.4 ms | 235 | 266 |
| 31 | 10 | 57.5 ms | 72.8 ms | 226 | 256 |
| 100 | 0 | 51.8 ms | 64.1 ms | 738 | 839 |
| 100 | 33 | 58.7 ms | 74.4 ms | 709 | 810 |

The networks of up to 31 ran for 60 blocks, and those of 100 for 12. The cost is one delay, and with a third down the slowest link's. The new message has 8 bytes and no signature.

From a start to the validator's first *finalize*, among four, after 1 s down. Ten seeds each.

| Who restarts | Before: least, median, most | After |
|---|---|---|
| A validator that the quorum can spare | 161, 404, 628 ms | 1,061, 1,162, 1,426 ms |
| The leader | 221, 295, 409 ms | 1,226, 1,289, 1,428 ms |
| One that the quorum needs, with another down | 695, 933, 958 ms | 732, 970, 1,554 ms |
| All four | 85, 92, 98 ms | 143, 161, 168 ms |
| All three that are up | 2,256, 2,263, 2,270 ms | 2,322, 2,339, 2,363 ms |

Only the last three rows hold up payments. The 2 s of the last are the fence's wait for silent nodes.

**Not taken:** saying the word when the block is saved, before the journal's sync. It would hide that sync within the delay, 1.5 ms here. But after a restart the view would
have to be worked out from the block store as well as the journal, and a block that failed to load would make a sound validator answer too low.

## Traps in the engine

- **A vote dropped at the socket is already counted** by the validator's own batcher, and can end up in a certificate. So the key is wrapped, and refuses to sign. A *held* vote may be counted:
  a certificate with it also has q - 1 others' votes, which are as good as their words.
- **`certify` left pending** keeps the validator in the view for good.
- **A refused *nullify* is marked as sent.** The next try is then a "retry", which is not journalled. With a fixed bound that never matters, but this one can fall. So the engine's timer is held
  until the vote is allowed, and the signer panics if it is ever asked too soon.

## Wrong guesses

- *Each validator's first answer can be kept.* Among seven, one answers from an old disk and recovers, and then a second does. Only two were ever faulty at once, the asker included, but
  it holds two false answers. So answers count only within one round. The model keeps this as `RoundsMixed`.
- *An alarm is needed to end the quiet terms.* A quiet leader declines its turn, and any other is evicted as usual. That came to about 40 ms more at the median, and 600 ms at most.
- *The old bug's test would show the holding to be needed.* It passes with the guard alone, since there the others had saved the block. A new test has the validator alone see the notarization.
- The model's first counterexample with two losses was its own: it let a validator on an old disk speak of later views without entering them.

## The model

`fence_model/guard` runs the node's own `VoteGuard` and `HeldVotes`, with no fence, and with every old disk as old as genesis.

| Validators | Liars | Losses | Term | Views | States | In the tests |
|---|---|---|---|---|---|---|
| 4 | 0 | 1 | 1, 2, 3 | 4, 5, 5 | 112,772, 511,868, 336,361 | Yes |
| 4 | 0 | 2 | 2 | 4 | 348,760 | Yes |
| 4 | 0 | 3 | 1 | 3 | 116,735 | Yes |
| 7 | 1 | 2 | 1, 2 | 3 | 159,013, 109,815 | Yes |
| 7 | 0 | 2 | 2 | 3 | 561,912 | Yes |
| 4 | 0 | 2 | 1 | 4 | 695,660 | Run once |
| 7 | 1 | 1 | 2 | 5 | 1,140,834 | Run once |
| 4 | 0 | 1 | 3 | 7 | 10,112,570 | Run once |
| 4 | 0 | 2 | 2 | 5 | 3,184,273 | Run once |
| 7 | 1 | 2 | 2 | 4 | 980,944 | Run once |
| 7 | 0 | 2 | 2 | 4 | 5,775,482 | Run once |
| 7 | 0 | 3 | 1 | 3 | 3,438,792 | Run once |

Nine weakenings each give a conflict: one word fewer, one answer fewer, no bar on *nullify*, one quiet term fewer, a finalization at E, mixed rounds, a second loss before the first validator may vote,
f + 1 faults, and an engine that votes ahead. Two more leave a quorum stuck: taking the first q - 1 answers, and answering for a notarization without its block.

The model checks only that the rules allow a quorum to go on. That the engine then does is tested in the simulation, by power cuts at random writes in a bare quorum.

## The simulation

Seeds 7100000 to 7100499 and 7700000 to 7700499 pass with no excuse for double votes. In 233 of them a validator started on a journal that lacked its end, and never set it aside.
The seeds are a weak net for this bug: with the rule switched off, one of seeds 0 to 59 signed twice. So `simulate::tests::old_disk` plays each case by hand. Without the holding one of its four tests fails,
and without the guard the other three do.

## On real processes

Someone who wrote none of it ran 262 rounds with four and seven validators, 123 of them beside a liar that gave false answers and no votes. Each round killed some or all, mostly during a partition or loss, and some brought back only a quorum.
In 80 a validator came back on an old disk with its old note. None of about 24,000 votes conflicted, and five new blocks never took over 4.1 s from the last restart. There was no load, and a kill loses no unsynced write.

## What it replaced

The debut and `data/debuts`, since a false mark is now an old disk like any other. The copy of the last vote, and each validator's latest votes in every node's memory, which only made
an old disk likelier to be noticed. And the simulation's excuse for double votes.
