# From a block's time to its commit

**Problem.** Among 100 validators an idle block took 63 ms to commit, where three message delays need 36. A full one took 113 ms, of which saving was 18. [The vote guard](vote-guard.md) has since added a fourth delay,
so the floor is now about 48 ms.

## Syncs in series

| Step | With a file for each view | [With two files](vote-journal.md) | Now |
|---|---|---|---|
| The leader's vote | 4 | 1 | 1 |
| A voter's *notarize* | 4 | 1 | 1 |
| The notarization | 1 | 1 | 0 |
| The block | 1 | 1 | Beside the votes |
| A voter's *finalize* | 1 | 1 | 1 |
| The finalization | 1 | 1 | 0 |
| The commit | 1 | 1 | 1, beside the live ids |
| | 13 | 7 | **4** |

Each of the four stands between a signature or a certificate and someone who will rely on it, so none can go.

**Certificates wait for no sync.** A first try changed the engine so that it skipped those syncs, and the network did not recover in 16 simulated seeds of 24. With a file for each view, the next vote's sync
did not cover the certificate that the vote rested on, which is probably why. Now every sync saves the whole journal, so the store can skip one unless the signer has just signed a vote. The vote guard's word saves
it too. The engine is unchanged. A slow validator also no longer syncs its way through terms that failed without it, which ended [a pause of minutes](bugs/bug-slow-disks-outlast-every-view.md).

**The block is saved while its votes travel.** So the store may hold a block that was never notarized. It already held notarized ones that never committed, and every reader goes by a proven hash.
We thought that one wasted block a term was harmless, but a liar that showed 20 large ones to a minority left 229 MB on a disk. After about 30 MB a voter now saves only notarized blocks, until it restarts.

**Validators had stopped writing batches ahead.** A node that never prunes [got no credit for it](block-log.md), on the grounds that it was a follower. Then validators stopped pruning. They have it again.

## Adding votes up

The library decodes a quorum's signatures only once it has them all, and checks that each is in the subgroup. CPU time for 67 votes of 100, five runs on a busy machine:

| | After the last vote, ms | Before it |
|---|---|---|
| The library | 6.1 to 6.4 | 0 |
| Check only the sum's subgroup | 2.5 to 2.8 | 0 |
| **And decompress each vote as it arrives** | **1.4 to 1.6** | 1.1 to 1.2 |

What is left is one check of a certificate, which is the floor. There are two such rounds in a commit. Verifying each vote as it arrives was not built: it would take 67 times that check.

## What it gained

de04c85 against 6684792, in turn, three runs each on 32 cores without IFMA. Each had a new seed, ran for about 10 s, and had a clean audit. This includes [the two files](vote-journal.md).

| | Mean time to commit before, ms | After | p99 before | After |
|---|---|---|---|---|
| 4 validators, a million accounts, 90,000/s | 87, 58, 64 | 35, 47, 43 | 635, 597, 607 | 574, 589, 584 |
| 4 on 8 cores, 50 ms blocks, no burn, 30,000/s | 24, 22, 28 | 16, 17, 16 | 97, 94, 138 | 87, 98, 91 |
| 100 nearly idle, 20 ms apart. They queue for the cores | 238, 215, 657 | 170, 170, 258 | 856, 809, 2,127 | 791, 772, 1,317 |

The first row again, with one change switched off:

| Without | Wait for the block's save, ms | Time to commit | p99 |
|---|---|---|---|
| Nothing | 0.3, 0.4, 0.4 | 35, 47, 43 | 574, 589, 584 |
| Skipping the certificates' syncs | 0.4, 0.2, 0.2 | 40, 47, 41 | 576, 591, 580 |
| Saving during the vote | 3.5, 4.4, 4.6 | 43, 43, 44 | 580, 582, 588 |
| Writing ahead | 5.6, 6.4, 3.8 | 53, 61, 46 | 592, 606, 584 |
| Any of the changes | 15, 11, 13 | 87, 58, 64 | 635, 597, 607 |

Writing ahead gains about 10 ms. Saving early takes 4 ms off its own step, which the total is too noisy to show. The certificates' syncs show no gain on this quick disk, and matter on slow ones.
Adding the live ids beside the commit's sync was not timed alone. Deriving, at 13 to 17 ms, is the largest part that is left.

## Every step

Among 100 machines a commit took 98 ms, of which 70 had no stage. Ten steps now add up to it. These are the median validator's means in ms, from one run of 81270efa in five sites.

| Step | Idle | 90,000/s | With 33 killed | There, on the slowest machine | Floor |
|---|---|---|---|---|---|
| The cut arrives | 15 | 13 | 13 | 23 | 12 |
| Its batches are checked | 0 | 3 | 2 | 39 | 0 |
| Deriving | 0 | 8 | 9 | 43 | About 1, if done ahead |
| The proposal, and the vote's sync | 3 | 2 | 3 | At least 14 | 1 |
| Notarization | 11 | 14 | 134 | 27 | 12 |
| The second vote's sync | 2 | 4 | 3 | 28 | 1 |
| The quorum's words | 14 | 16 | 68 | | 12 |
| Finalization | 6 | 10 | 13 | | 1.5 |
| The commit's sync, and live ids | 3 | 7 | 7 | 52 | 1 |
| **The whole** | **59** | **80** | **254** | | **42** |

The calm p99 was 627 ms, from 659, with changes to the client and the lanes too. Making certificates took 10 ms more.
With 33 killed it was 986 ms. Other tenants took 4.9 of the slowest machine's 8 cores, and its votes also took 40 to 60 ms to leave it and arrive.
The onset's longest gap was 2.05 s. Three dead leaders were passed over within 0.2 s of the first, and then an honest leader's term failed after 0.9 s.

| Change | Its own gain, on 12 cores, with clean audits |
|---|---|
| [Sealed votes](sealed-votes.md) | 11 ms |
| A voter verifies a batch on arrival if its vouches would miss the cut | About 1 ms: that step took 2.6 and 3.3 ms, and then 1.6 and 2.8. Seven validators, 45,000/s |
| Execution waits until a fifth of an interval after the block's date | 5 ms of the p99 there: 581 and 582, then 576 and 577. The trial always waited. What was built waits only with time to spare, and is not in the table above |
| Certificates go to the next f + 1 in a ring, and [fewer frames](claims.md#fewer-frames) | Not timed apart. With the second row, one pair of runs of 70 validators on full cores gave commits of 267 and then 242 ms, but a p99 of 967 and then 1,133. That shows nothing. By count they save about 7 of a block's 32 rounds of messages among 100 |

The ring's cost is that a certificate which only one validator has takes about three hops to reach all. A validator that has voted to end its view still sends to everyone.

## Not done

- **Deriving ahead of the cut.** It is the largest step on the slowest machine. A transfer's look-ups depend only on the parent, so they could be made as its batch is checked. [It has since been built](path-of-a-view.md).
- **Taking f + 1 *notarize* votes as vouches** for the last batches' signatures. That might save the slowest machine 30 ms, but it changes invariant 14.
- **Voting to notarize on f + 1 others' votes,** and deriving meanwhile. The block is still needed for the second vote, so that would save only about 40 ms, and a notarization would prove less. Both votes have since come to [follow a majority](following.md).
- **Keeping honest leaders under attack.** With 33 liars telling `scatter,no-votes`, four terms ended over late batches in 30 s. A quicker rise of the bound would spare them, but a liar that then leads can use all of it.
