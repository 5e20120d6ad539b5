# The vote fence

**Problem.** The engine believes whatever journal it is given. Started on an empty or old one, it
signs again in views where it has voted. It also panics on a journal that it cannot read, or that
holds another validator's votes (read in its source: `expect` on replay, and an assertion on the
signer).

**Chosen.** Ask q - 1 others for their highest certificate, in view c, and start from a finalization
at c + 2 or later that is not in the first view of the term after c's. The proof is in `docs/recovery.md`. The engine's `Floor::Finalized` then does the
enforcing, so nothing has to sit between the engine and its key.

**The first form of the rule was wrong for a new network.** With every disk empty, c is 0, everyone
waits for a finalization of view 2, and nobody starts. Options, weighed but not measured:

- Start at once if c = 0. Unsafe: the leader of view 1 can propose, be wiped, hear of no certificate,
  and propose something else.
- Have `init` leave a "never voted" mark in `data`. A copy of the folder taken before the first start
  carries the mark too, and restoring that copy is just the mistake that the fence is for. (One was added later, beside the
  blank views and not in their place: see [the launch that hung](bugs/bug-late-starter-stops-the-chain.md).)
- Keep views 1 and 2 blank, so that the only vote in them is safe to repeat. Chosen. It costs two
  empty views, once in the life of a network. With terms it is the first two terms, which one nullification each skips.

**Other choices.**

- A witness keeps each validator's latest vote *of each kind*, and the latest certificate that it
  signed. One latest vote is not enough: a journal can hold the *notarize* of a view and have lost the
  *finalize*. The certificates matter because votes heard are not journaled, so after a restart of the
  whole network they are all that a witness has.
- The journal cuts a bad page off silently, as a torn write. We cannot treat that as damage, or a power
  cut would fence every validator at once. So flipped bits are caught by what is missing: by the
  witnesses, or by a vote whose certificate is gone. A test flips bits across each file and finds none
  that loses a vote unnoticed while the peers are up.
- That was not enough. In `faults --seed 1` a muted validator lost the file of its last view, no peer had
  heard the vote in it, and it signed another. So the last vote sent is also copied to a file of its own,
  after the journal's sync and with no sync of its own, and a journal that lacks it is condemned. A synced
  copy would put a second sync before every vote, and still not show a whole disk to be old.
- Removing a journal takes many unlinks, and half a journal looks like a whole one. A mark is made
  durable first.
- Considered and dropped: make intact validators wait for c + 2 too, for a few seconds at most. It
  helps only while the chain moves without them, and then they start from a recent finalization anyway.

**As a pure machine.** The fence takes plain facts (a view, a kind, whether we signed it) and returns what to do, so it
can be cloned, hashed and searched. Two things did not fit "one task owns it", and are changed in place under a lock:
the record of votes seen, and the height voted for. Each must be up to date before a vote leaves the node, and a message
to an owner would break that (property B of the proof). The machine says which evidence is worth a pairing. Verifying
all of it first would have made a simpler interface, at up to six pairings for each of 99 reports.

## Terms

**Problem.** The rule was c + 2 alone while each leader had one view. With terms a nullification skips to the next term's first
view, s, so the step that the reports miss can be 1,000 views long. The model showed c + 2 to be unsound before any node ran
with terms. And a *nullify* now bars its signer from finalizing the rest of the term, which a wiped validator has forgotten.

| Rule | Safe | Blocks waited for, at most | |
|---|---|---|---|
| c + 2 or later | No | 2 | A lost vote in s + 1 is signed again |
| The first view two terms after c's, or later | Yes | 2,000 | Up to 17 minutes as one of the f |
| c + 2 or later, and no term's first view | Yes | No bound | If every term commits one block, nobody gets in |
| The same, but a first view two terms after that of c + 2 | Yes | 4 | The trial's. Near a term's end it refuses one term too many |
| c + 2 or later, and not s | Yes | 3 | Chosen |

The last needs no clause for terms of one block: it refuses just the two views that can follow c. The model checks it, and finds
the faults of the first and the third. The other two refuse all that it does, so they are safe if it is.

**The forgotten nullify needs no rule of its own.** We expected to have to keep a wiped validator from finalizing until the term
ended. But the engine lifts the bar at any finalization at or above the nullified view (`construct_finalize` in its source), and
the fence starts it from such a finalization. The same rule frees a validator that restarts with a *nullify* in its journal.

**What else assumed that views are consecutive.**

- `has_gap` wanted a certificate for the view before each vote, and would have removed every journal after a skipped term.
- A wiped validator told others that it had lost nothing once it held any certificate at c + 2. Its lost vote may rest on a
  certificate of s, far above that. It now waits for a finalization that its floor allows. This matters only with more than f lost disks.
- The 2^40 views between two choices of a chain were 300 years. If a term ended every second they would be 34, which is enough.
- The test for conflicting chains, `earlier_view`, catching up and the copy of the last vote only compare views, and needed no change.

**How soon it votes again.** Four simulated validators with 500 ms blocks, six seeds each (`simulate/rejoining.rs`), from the restart
to the validator's first *finalize*:

| Restart | Blocks missed | Time, ms |
|---|---|---|
| Wiped | 2 | 1,057 to 1,340 |
| Wiped, and it was the leader | 2 to 3 | 1,124 to 1,449 |
| The leader, intact | 0 to 2 | 56 to 659 |
| All four, after a power cut | 0 | 104 to 1,115 |
| After a lone *nullify*, while another is down | 0 | 1,446 to 1,822 |

In the last case the chain stands still while the validator asks for reports, so the others end the term.

## The model check

**Problem.** The bound had a proof on paper and tests of chosen cases. Nothing had searched for a case that we had not
thought of, and long terms for leaders would change what the proof assumes. `docs/recovery.md` says what the model in
`crates/rig/tests/fence_model` leaves out.

**Keeping it small.** A model with every validator's journal and every message was not built: by a rough count it has
billions of states at five views. A conflict takes only two votes, so this one tracks one or two, and casts the others
as their certificate forms. A round of reports is one step, since a later report can only show more. States that differ
only in who is who are merged. Numbering reporters as they come took the largest routine search from 447,989 states to 252,766.

**Searches that found nothing.** One run each, in the dev profile. The larger ones had two threads on a busy machine,
and the most memory seen in use was 3.7 GB. Depth is that of the breadth-first search. A term has one view unless the row says
otherwise. The first two terms are blank, so the routine
searches reach only two to five views with blocks.

| Validators, and what happens | Routine: views, states | Larger: views, states, depth, time |
|---|---|---|
| 4, one wiped | 5, 33,150 | 8, 6,819,838, 19, 216 s |
| 4, one on an old disk | 4, 45,320 | 6, 3,685,918, 17, 105 s |
| 4, the same, restarting twice | 4, 150,297 | 5, 1,705,257, 18, 47 s |
| 4, two wiped in turn | 4, 252,766 | 5, 2,641,362, 18, 112 s |
| 4, a liar, and one restarts intact | 5, 26,370 | |
| 7, a liar, and one wiped | 4, 12,191 | 6, 795,409, 15, 89 s |
| 7, a liar, and one on an old disk | | 5, 1,293,525, 15, 163 s |
| 7, two wiped at once | | 4, 820,810, 15, 90 s |
| 4, one wiped, terms of 2 | 9, 853,834 | 10, 3,269,782, 19, 127 s |
| 4, one wiped, terms of 3 | 11, 520,137 | 13, 13,149,350, 21, 670 s |
| 4, one wiped, terms of 4 | | 14, 1,899,529, 19, 49 s |
| 4, one wiped twice, terms of 2 | 8, 397,311 | |
| 4, one on an old disk, terms of 2 | 7, 395,085 | 8, 2,125,748, 17, 74 s |
| 4, the same, restarting twice | | 7, 1,453,348, 18, 51 s |
| 4, two wiped in turn, terms of 2 | | 7, 2,365,543, 18, 148 s |
| 4, a liar, and one restarts intact, terms of 2 | 8, 98,705 | |
| 7, a liar, one wiped, terms of 2 | 7, 88,308 | 9, 3,611,478, 17, 440 s |

**Searches that must find something.** Each is a test, and prints its shortest run.

| Taken away | What is found |
|---|---|
| c + 1 for c + 2, terms of 3 | It notarizes 9, finds c = 7, starts from 8, and notarizes 9 again |
| The same, terms of 4 | It nullifies 11, finds c = 9, starts from 10, and finalizes 12 |
| Starting from s, terms of 2 | It notarizes 6, finds c = 3, starts from 5, and notarizes 6 again |
| The same, terms of 3 | It nullifies 8, finds c = 4, starts from 7, and finalizes 9 |
| Refusing s only if c is a nullification | View 7 is both notarized and nullified. It notarizes 11, starts from 10, and notarizes 11 again |
| Refusing every first view, terms of 2 | It finds c = 5, and is still fenced when 6, 7 and 9 are finalized |
| One report fewer | It hears only the validator that signed nothing, and notarizes 3 twice |
| No blank term, or one | It finds c = 0, and notarizes the first view of term 1, or 2, twice |
| The engine votes a view ahead | It notarizes 3 on the certificate of 1, and finds c = 0 |
| A vote shown to it is ignored | An old disk notarizes 3 twice. With terms, it nullifies 5 and finalizes 6 |
| An old journal is not removed | It restarts again, is shown nothing this time, and passes for intact |
| A liar and a wiped disk among four | The liar hides a certificate. That is f + 1 faults, which nothing promises |
| Sound as soon as it votes from genesis | See below |
| The engine finalizes in a nullified term | It notarizes 7 on the nullification of 5, and starts from 6 |
| `has_gap` knows nothing of terms | An intact journal is removed after a skipped term, and its owner is fenced |

**What we had wrong.** The documents said that a validator is one of the f "until it votes again". A votes to nullify
view 2, is wiped, finds c = 0, and votes again from genesis. Its lost vote completes the certificate of view 2. B votes
in view 3, is wiped, and hears only A and the validator that signed nothing. So B finds c = 0 too, and signs twice in view 3.
It takes two lost disks before the first block, and on a real network a new `begin` after each. We corrected the claim
and not the code: A is one of the f until it holds a certificate. A cannot tell this start from its first, so it cannot wait for one.

**Does it watch the real code?** Twelve one-line faults were put into a copy of `Fence`, `VoteLog` and `Join`. The routine
searches caught ten. They missed a fence that never removes an old journal, so the search with two restarts now has old
disks, and catches it. They still miss counting the report of a validator that says it has lost votes. The proof does not
need that rule with f faults, and the fence's own table of cases covers it.

Ten more were put into the rules for terms, and the routine searches caught nine. The tenth takes s from the term of c + 1, and is no fault:
it differs only when c ends a term, and then refuses one more view. `next-term-not-excluded` among the planted bugs keeps one such fault. Only the model is run against it,
since a seed would have to wipe the one validator that has seen s notarized.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The vote fence

A validator that can tell that it has lost votes does more: until the others have gone on without it, it signs nothing
and its answers do not count. So more than f lost disks stop the chain, and do not fork it.
The engine starts only after these steps (`fence/`).

1. Read the journal. Set it aside if it is damaged, holds another network's signatures, or holds a vote without the
   certificate that the vote rests on. It moves to `data/votes-set-aside-N`, which no node reads or removes. If it holds
   another validator's votes, stop.
2. Ask every other node for a *report*, until q - 1 validators have given one. A report shows the highest certificate
   that its sender holds, and the latest that the asker signed. Verify the signatures. Followers do not count towards
   the q - 1, but their evidence does, as do the finalizations in the asker's own blocks and snapshots.
3. If someone shows a signature of ours, above the journal's last finalization, for a vote that the journal lacks, the
   journal is old. Set it aside.
4. If the journal is still in place, start the engine.
5. Otherwise let c be the view of the highest certificate shown, and s the first view of the term after c's. Wait for a
   finalization **in view c + 2 or later, other than s** (`floor.rs`). Start the engine from that one or a later one. It
   signs nothing at or below the view that it starts from.
6. If nobody knows of a finalization, the engine would start from genesis. On a real network, wait for `tollway begin`
   or for any node to show a finalization, and then repeat from step 2.

The argument is the one above. The reports can be one certificate behind the network, in view c + 1 or s, and a lost
vote one step beyond that. Any other finalization above c is at or above them all, so the wait is three blocks at most.
A liar cannot raise c, nor have a sound journal set aside, since either takes a forged signature.

- **If every validator lost power,** each reports from its journal before its own engine starts, so the first q to
  return can start.
- **On a new network** c = 0, so every lost vote is a *nullify* in a blank term, which is harmless to sign twice. A
  validator signs nothing in step 6, so its empty journal then counts as in place. Operators can therefore `begin` in
  any order, and days apart. That is only a guess until the fence is passed, so it carries over no handover.
- **A validator that first starts late** looks like a wiped one, and would wait for a finalization that may need its own
  vote. So `init`, a new key's first `join` and `join --first-time` leave a mark in `data/not-voted`, which stands for a
  whole journal until the first vote. A follower that lacks one writes it once a quorum shows that a committee without it
  still sits. A false mark hides a loss from the fence, and leaves only the guard.

#### The model check

`crates/rig/tests/fence_model` uses Stateright to visit every state of a small network,
with the node's own state machines deciding each start. Certificates form in any order and from any quorum. Terms have
one, two or three views.

| Search | Covers | Must always hold |
|---|---|---|
| The guard, alone | Four validators that lose up to three disks in turn. Seven that lose two at once, or in turn beside a liar | No vote conflicts with a forgotten one. Any sound quorum may end its term and vote two terms later, whichever of it restarts |
| The fence, alone | Four validators on intact, wiped and old disks, late starters, and seven with a wiped disk beside a liar | No conflict after a loss that shows. An intact validator is never fenced. Three finalizations let a fenced one in |

Other tests each weaken one rule, and must find a counterexample. The journal lists them, for
[the guard](vote-guard.md#the-model) and the fence.

```sh
cargo nextest run --workspace -E 'binary(fence_model)'                     # about two minutes
cargo nextest run --workspace -E 'binary(fence_model)' --run-ignored only  # the fence, at larger bounds
```

It is a search of a few views, not a proof. The engine's rules are transcribed from its source, with no blocks, leaders,
signatures or files. A to C are assumed, and a round of questions is one step. The simulation
runs the real engine on old disks, and through power cuts.
