# A review of the lanes

An independent reader looked for ways to break safety or exhaust a node. The arguments
come from reading, with no model check. Each fault has a test that failed before its fix.

## What was argued

**Tags decide nothing that is committed.** A vote is for the hash of a header, which covers the lanes'
whole tips. A leader that is also a gateway can find two batches with one six-byte tag, since it picks
the salt. Nodes then derive different blocks, each votes only for the proposed one, and the liar loses
its own view. An honest leader's salt is new, so matching its tag takes 2^48 tries within a view. A
false match of a one-byte claim makes a forked batch ready early. The leader holds all that it cuts, so
the cost is a repair.

**An honest gateway does not convict itself.** Births are committed times, so no clock matters. It
writes a place again only a lifetime after its first batch there. After a start it waits a lifetime past
the last block that it may have seen. Of the quorum that finalized that block, one honest validator
reports to the fence, or the gateway's own journal has the vote. This needs liars and lost or old disks
together to number at most f, as the fence does.

**A fork that matters gives proof.** Two versions that are live at once first differ in batches born
less than a lifetime apart. Births further apart are never live together.

**A vote needs every signature checked** against committed keys, which never change. Expiry goes by the
parent's time, and repeated ids by the admission rule. Each reason to call a cut invalid follows from
the cut, its parent and signed batches. Whatever is local makes a voter wait or abstain. No message was
found that panics a node, or grows memory without bound.

## What was found

1. **A liar could have honest nodes disconnect one another.** A check's result was matched to its slot by
   header and sender. A gateway could have a sound batch dropped while it was being checked, and replaced
   by a spoilt copy, which took the verdict. The node served that copy, and each asker disconnected it.
   Now the whole batch must match.
2. **The tip could go back.** After a divergence, a quick replay reached a target up to a second old, and
   the node was current below blocks that it had published. Their debits then counted neither in the
   mempool nor in the reserve. Now it must reach all that it has published.
3. **A fork could cost an honest leader its view.** A node that had been sent both versions changed to the
   cut's, but did not check it until other traffic came. Now it checks at once.
4. **A liar could close its lane for one block at a time,** with proofs dated to lapse at once. Every node
   passed each on to every other, and real forks went unpunished meanwhile. A term now starts no earlier than
   the node's last committed block.

## What is left

These come from reading, and have no test. They cost only time. Another, that a choice of chains could frame a gateway, [is fixed](bugs/bug-gateways-framed-after-a-choice.md).

- Headers are served from the committed tip, out of the asker's share. With small windows and thousands
  of tiny batches, an answer can stop short of the batch that a cut names. That costs one view,
  and the liar its lane.
- Headers with a false signature are not punished, though a false proof is.
- A liar can date batches to expire with each block, and have two windows checked each time for no fee.
- All forwarders are one address, so one that forwards forgeries puts all in debt, which slows them.
- A restart forgets which lanes are closed.
