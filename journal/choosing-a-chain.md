# Choosing one of two chains

**Problem.** The guide's way out of a halt was to delete the evidence and the losing side's data. That removed one copy of a
proof that stays valid for ever. In a trial on four validators, the network ran again until one of them was given its old
`data` back, and then every node halted again. One liar that had kept a single finalization could do so at will.

**The first guess** was a line with the chosen block's hash, and a test in `conflict.rs` that ignores what conflicts with it.
Listing where a finalization can enter a node showed that to be too little. Comparing chains is one way of six. The others are the
engine's own channels, the fence's reports, overheard certificates, offers of snapshots, and headers that fill a gap. Three of them
carry no header, only a view and a hash. If the other chain reached later views, its certificates draw the engine after them, and
its votes make every sound journal look old. Its nullifications are worse: they name no block, so nothing can say whose they are.

**Options.** Weighed, not measured.

| | Why not |
|---|---|
| Ignore what conflicts with the named block | A much higher block of the other chain need not visibly conflict with it, and then looks like a new fork. |
| List the other chain's blocks, or name its last view | Nobody is sure to know how far it went, and a liar need not say. |
| Ignore proofs whose time is before the choice | It rests on clocks, and certificates have no time. |
| Allow only the chain with the later views | The usual case is validators on old disks, whose chain is the shorter. |
| Nullify views until the other chain's are passed | A year's chain has 63 million. |
| A new namespace for votes | Clients verify against genesis alone, so it is a new genesis for each of them. |
| The engine's epochs | Views start again from 1. The fence, its model and every comparison of views would need the pair, and a new epoch would need its own `begin`. |
| **Leap to a view that no chain has reached** | Chosen. |

After the leap, "before the choice" is a comparison of two numbers, and the engine makes it by itself. The engine cannot leap, but it
starts from any finalization, so validators sign one outside it. [docs/recovery.md](../docs/design/vote-safety.md#after-a-choice-of-one-chain) has the rule.

- **A new empty block, not the named block again.** A second finalization of the named block would be in another view than its
  header says, and catching up and joining both rely on those being equal.
- **A number, not a view, in the line.** A view that an operator picked too low would fail in silence.
- **A line on every node,** though the leap is on the chain for all to see. An empty node has seen no leap yet, and a liar that
  answered first could lead it down the other chain.
- **Too low a block is refused.** It is an easy mistake, since nodes halt at different heights, and it would drop certified payments.
- **A peer that shows the other chain is reported, and not disconnected.** It may be an honest node on an old backup, which needs the
  connection to learn that it must halt.
- **The proof of block 1 is dropped after a choice.** An empty node takes it from any peer, so it could be the other chain's.

**Tests** (`rig/tests/recovery/second_chain.rs`). The abandoned chain is the longer, and its validator is there from the first moment
of the restart, halted and then not. Another test forks the chain again after a choice, sees every node halt, and makes a second choice.

**Not done.** The simulation makes no choices, and the fence's model does not cover the vote in view V. Clients cannot be told of a choice.
Validators that have all lost their journals could in principle go on after a leap too. But a later loss looks the same to them, so
it would take a consent like `begin`, and the last resort covers that case.
