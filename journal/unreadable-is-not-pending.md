# A block that cannot be read does not make a transfer pending

**Problem.** Under faults, a follower with a gap in its history told `/v1/certificates` that a transfer at height 81 was
`pending`, while a client held a certificate of block 217. That breaks P4. Wiped validators and damaged blocks did the
same. The gateway kept "not ordered yet" and "cannot search or read" in one list, and refused it only if its tip was stale.

**Options**, compared by reading and not measured.

- Refuse such a row at once. But every block is unreadable for a moment between its commit and its delivery to the
  gateway, so a client that waits would be sent away just before its certificate.
- Refuse at once only if the block is in a known gap. That lists the causes, and one that is missed is `pending` again.
- Chosen: keep two lists, watch both, and refuse the unreadable rows as `not_ready` when the wait ends. The client
  learns of a gap no sooner than that, and gets its certificate if the gap is filled meanwhile.

Submissions are unchanged. There `pending` says that the node accepted the transfer, and a refusal would say that it had not.

**Left.** A look-up verifies no signature, so a settled transfer with a changed `expires_at` can be called `expired`.
docs/api.md says so. Verifying the rows that are about to be called absent would close it.

**Later: refused at once.** The store now has a block before any tip shows it, so no block is unreadable for a moment
after its commit, and the first option's drawback is gone. A look-up refuses an unreadable row at once, and its client
turns to another node without waiting. The gateway's own cache of recent blocks and its count of delivered blocks went
too. Two things could still have made a block unreadable, and were found by reading:

- The live ids can be one block ahead of the tip. A look-up ignores what that block adds, and asks the store about
  what it made them drop. Before, such a dropped transfer could be left `pending`.
- A block that is committed by a descendant's finalization has no proof in the store until the descendant is there
  too. So the last few blocks' proofs are read from the chain.
