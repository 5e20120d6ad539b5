# Keeping proof of misbehaviour

A node counted the engine's reports of conflicting votes, and kept nothing. The engine makes such a report
before it checks either signature, so the alert could fire for votes that proved nothing. A fork of a lane was
saved as bare hexadecimal, which no command could check, and each later fork overwrote it in place.

Both now go to one recorder, which verifies an accusation before it counts, logs or saves it.

| A liar could | So |
|---|---|
| Offend in every view, to fill the disk | There is one file for each validator and kind of offence |
| Offend again, in the hope that a crash tears the file | A proof that still verifies is never replaced |
| Send unsigned conflicts, to push another's out of a queue | Each validator and offence has one place to wait in |
| Send them to use up the cores | One task verifies, one accusation at a time |

A file for each offence would give a full record, but nothing acts on more than the first proof. Files go through the
runtime's storage, so that simulations run the same code. That costs a name in hexadecimal and a binary header, and so
the proof is the file's last line, and the log gives the file's name.

At first a liar could escape for good. The engine dropped a view's votes once it had their certificate, so a second vote that came a little late got the liar
reported, but left no proof. And of a reported validator only the first vote in each view reached the engine, so no later offence was seen. On a busy machine the
test of this failed in 10 runs of 20. Now the engine keeps votes until it prunes their view, and a second genuine vote is let through.

An offence is still unseen unless one validator is sent both votes.
