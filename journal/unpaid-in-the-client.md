# Proving a transfer unpaid, and asking several nodes

**Problem.** Validators sign no absence for bytes with a wrong key or no sender. Only the commands could settle those, by rules of their own, so the libraries
said `Unknown` where `tollway resolve` said unpaid. Five loops each asked several nodes in their own way.

**Decision.** `Client::prove_unpaid` has both rules, and Python and TypeScript call it. It is a call of its own and no part of `resolve`, because it needs the
signer's public key to tell whole bytes from a damaged copy, and does not wait for a second signer's vacancy.

Nodes are asked by `ask_any`, for the first proved answer, or by `ask_several`, whose callers count unproved ones. The search of blocks asks `ask_any`'s reader for
each block, and links them by hash, so it goes on at another node from where it had got to.

**Not chosen.** One `ask_any` around the whole search: it drops the slower of two downloads, so a liar that pads its answers could starve an honest search. And
its timeout would end the search for an old payment, however well that was going. Neither was run.

**What stays apart.** Attested balances keep asking each node for later heights, so they share only the order of the nodes. `prove` and `statement` ask every node
at once, since only a follower has the answer.
