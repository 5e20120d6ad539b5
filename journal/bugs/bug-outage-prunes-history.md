# After an outage longer than the retention, all earlier blocks were pruned at once

Found by an outside reviewer. It broke D1 and C3.

**How it showed.** Every node was down for longer than the `retention`. Within a minute of their return, a payment certified just before the outage was `pruned` on every
validator, and a payment in doubt could never be settled.

**Cause.** A block's age was the chain's time alone, and the first new block made everything old.

**Fix.** A block expires only if it is old by time and by count: `retention / interval` blocks must have followed it. Both are needed, since a term's first block can follow its
parent at once. Pruning, filling and refusals share the one rule, `Retention::first_unexpired`.

**Cost.** A chain whose blocks are slower than their interval keeps them for longer. Not measured.

**Test.** `time_for_which_the_chain_stood_still_expires_no_block`.
