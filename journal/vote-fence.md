# The vote fence

**Problem.** The engine believes whatever journal it is given. Started on an empty or old one, it
signs again in views where it has voted. It also panics on a journal that it cannot read, or that
holds another validator's votes (read in its source: `expect` on replay, and an assertion on the
signer).

**Chosen.** Ask q - 1 others for their highest certificate, in view c, and start from a finalization
at c + 2 or later. The proof is in `docs/recovery.md`. The engine's `Floor::Finalized` then does the
enforcing, so nothing has to sit between the engine and its key.

**The first form of the rule was wrong for a new network.** With every disk empty, c is 0, everyone
waits for a finalization of view 2, and nobody starts. Options, weighed but not measured:

- Start at once if c = 0. Unsafe: the leader of view 1 can propose, be wiped, hear of no certificate,
  and propose something else.
- Have `init` leave a "never voted" mark in `data`. A copy of the folder taken before the first start
  carries the mark too, and restoring that copy is just the mistake that the fence is for.
- Keep views 1 and 2 blank, so that the only vote in them is safe to repeat. Chosen. It costs two
  empty views, once in the life of a network.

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
to an owner would break that (property C of the proof). The machine says which evidence is worth a pairing. Verifying
all of it first would have made a simpler interface, at up to six pairings for each of 99 reports.

## The model check

**Problem.** The bound had a proof on paper and tests of chosen cases. Nothing had searched for a case that we had not
thought of, and long terms for leaders would change what the proof assumes. `docs/recovery.md` says what the model in
`crates/rig/tests/fence_model` leaves out.

**Keeping it small.** A model with every validator's journal and every message was not built: by a rough count it has
billions of states at five views. A conflict takes only two votes, so this one tracks one or two, and casts the others
as their certificate forms. A round of reports is one step, since a later report can only show more. States that differ
only in who is who are merged. Numbering reporters as they come took the largest routine search from 447,989 states to 252,766.

**Searches that found nothing.** One run each, in the dev profile. The larger ones had two threads on a busy machine,
and the most memory seen in use was 3.7 GB. Depth is that of the breadth-first search. The first two views or terms
are blank, so the routine searches reach only two to four views with blocks.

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
| 4, one wiped, terms of 2 | 8, 123,357 | 10, 3,241,764, 19, 97 s |
| 4, one wiped, terms of 3 | 10, 133,601 | 13, 13,068,757, 21, 417 s |
| 4, one on an old disk, terms of 2 | | 8, 2,118,958, 17, 57 s |
| 7, a liar, one wiped, terms of 2 | | 9, 3,603,948, 17, 417 s |

**Searches that must find something.** Each is a test, and prints its shortest run.

| Taken away | What is found |
|---|---|
| c + 1 for c + 2 | It nullifies 4, finds c = 2, starts from 3, and finalizes 4 |
| One report fewer | It hears only the validator that signed nothing, and notarizes 3 twice |
| No blank view, or one | It finds c = 0, and notarizes 1, or 2, twice |
| The engine votes a view ahead | It notarizes 3 on the certificate of 1, and finds c = 0 |
| A vote shown to it is ignored | An old disk notarizes 3 twice |
| An old journal is not removed | It restarts again, is shown nothing this time, and passes for intact |
| A liar and a wiped disk among four | The liar hides a certificate. That is f + 1 faults, which nothing promises |
| Sound as soon as it votes from genesis | See below |
| Terms, starting from a term's first view | It notarizes 6, finds c = 3, starts from 5, and notarizes 6 again |
| Terms, only one blank | It finds c = 0, and notarizes 3 twice |
| Terms, finalizing in a nullified term | It notarizes 7 on the nullification of 5, and starts from 6 |
| Terms, with today's `has_gap` | An intact journal is removed after a skipped term, and its owner is fenced |

**What we had wrong.** The documents said that a validator is one of the f "until it votes again". A votes to nullify
view 2, is wiped, finds c = 0, and votes again from genesis. Its lost vote completes the certificate of view 2. B votes
in view 3, is wiped, and hears only A and the validator that signed nothing. So B finds c = 0 too, and signs twice in view 3.
It takes two lost disks before the first block, and on a real network a new `begin` after each. We corrected the claim
and not the code: A is one of the f until it holds a certificate. A cannot tell this start from its first, so it cannot wait for one.

**Does it watch the real code?** Twelve one-line faults were put into a copy of `Fence`, `VoteLog` and `Join`. The routine
searches caught ten. They missed a fence that never removes an old journal, so the search with two restarts now has old
disks, and catches it. They still miss counting the report of a validator that says it has lost votes. The proof does not
need that rule with f faults, and the fence's own table of cases covers it.
