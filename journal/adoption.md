# Taking a slow validator's execution off its vote

**Problem.** [Among 100](full-network.md) at 90,000/s with 33 out, one needed machine lost over four of its eight cores, and executed 66,000 to 70,000/s. The chain went at that speed:
the p99 was 11 s after a crash, and 59 s under `scatter`. No sharing of lanes can help a machine that cannot execute the honest load.

**Decision.** Such a node takes the state from a peer's write set, and checks it against a root that f + 1 validators computed. [docs/adoption.md](../docs/adoption.md) has the rules.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What travels | The words of the state's trees that differ, as varints of a gap and an exclusive or | Executing without the burn would need no peer, but the burn stands for real work, so that gain would be false. Whole leaves would take 128 bytes for each account |
| When a write set is made | By every validator, after each block | On request it would cost nothing in calm. But the endorsement could not then name its hash, so each of 33 liars could cost the slowest machine a pass over the tree. Nor could a returning node have any, since old states are dropped |
| How endorsements travel | In the next frame: 100 bytes for each block | Asking for them adds a round trip. Signing them would let them be relayed, which nothing needs |
| A block that is being executed when its write set is needed | The execution is given up | Finishing it fails once one block takes over k - 1 intervals, as a block of the floor's size nearly does on that machine |
| k = 0 | Nobody adopts | The root is needed before the block is notarized, and k = 0 is there to compare with |

## Measurements

All are from `tollway-rig model`, on 12 cores with IFMA while the machine's other cores were busy. Every audit was clean. Each figure is one run unless several are given.

Three of ten are down from second 2, and seconds 6 to 28 are judged. "As little as possible" adopts only when it is behind.

| The needed slow machine | Policy | p99, ms | Median, ms | Its time spent on executions that ended |
|---|---|---|---|---|
| Loses 66% | As little as possible | 982 | 608 | 3% |
| | Rests | 973 | 583 | 0% |
| | **Rests, and drops its signature duty** | 916 | 540 | 0% |
| Loses 42%, and just keeps up | No adoption | 818 | 480 | 90% |
| | Rests only if it takes over an interval | 813 | 481 | 64% |
| | Rests from 80% of an interval | 780 | 483 | 18% |
| | **The same, and drops its signature duty** | 735 | 461 | 56% |

- **"As little as possible" adopted just as much:** 43 of 44 blocks. It starts on a block, gives it up when a vote needs the state, and so never has a free core. Its own clients waited 84 ms to be taken in, against 7.
- **Dropping the duty gained most,** which we had not expected. The machine that just keeps up then executes most blocks itself again.
- Differences of under about 70 ms in a p99 are noise here.
- What remains is the stalls themselves. A process that is stopped for two thirds of the time is late in each step of a vote: a commit took 244 ms there, against 130 with nobody down.
