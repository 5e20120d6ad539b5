# A checker that knows only the promises

**The problem.** Tests written beside the code share its beliefs. The promises are about what clients
hear while nodes fail, so they had to be checked from there, by code that has not seen the node's.

**What was chosen.**

- *A history is a plain value, and the check is a pure function of it.* Real processes, remote
  machines and a simulation can all fill one, and a saved history can be judged again.
- *No search for an order.* A certificate names its position and a read names its height, so one
  replay of the ledger says what every answer should have been.
- *Time is compared only within one recording.* Freshness needs "this certificate arrived before that
  read left", which one monotonic clock can say and two machines' clocks cannot.
- *Faults are stated, not undone.* They overlap, so each step works out what every node should be from
  the faults in force. Ending a pause cannot then revive a node that a later fault has killed.
- *Clock skew replaces `clock_gettime` in the rig's own program.* A setting in the node would have
  skewed only the node's reading of the time, and not the engine's or the transport's. It would also
  have put misbehaviour into `tollway`.
- *Link faults act on messages, inside the process.* That gives one-way partitions and loss with no
  proxies and no privileges. The price is that connections never break.

**`spendable` is judged between bounds.** An answer says neither which block its reserve is for nor what
was pending at the node. So it may be the reserve of any of k + 1 blocks, less anything that clients had
sent and not yet had ordered. That is exact for a rider with nothing on its way, and loose for a hot sender.
It was still tight enough to show a transfer counted twice in its first run.

**Wrong guesses.**

- The checker's first runs failed on a `duplicate` whose rival was only pending. The API's document
  allowed that, so the check was loosened. That was the wrong side to change: the client had been told
  of a transfer that was in no block. The gateway now answers `overloaded`, and the check again demands
  an ordered twin.
- In two early runs no node would hand over one block, and the checker reported all that came after
  as lost. The recorder now says when it could not copy the ledger to its end.
