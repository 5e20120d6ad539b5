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
