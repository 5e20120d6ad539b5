# Having peers compute a lost share

## The problem

A validator that had lost its shares downloaded f + 1 shares of every segment to make two. Among 100 that is 113 TB for
each year at 30,000 transfers a second, to keep 6.6.

## Options

A share's file needs its path to the manifest's root, and that depends on the roots of all 2n shares.

| Option | Outcome |
|---|---|
| Put the path together from peers' own paths | The nearest sibling is one share's root, which only a liar may have, or nobody once second shares are gone |
| A peer codes the whole segment as a job, and keeps the result | Up to 84 MB of state for each asker, and a protocol for polling it |
| A peer codes a few rows, and sends every piece's hash | No state, but the hashes add 78% among 100 |
| **The same, with one hash for each share and stripe** | A stripe is a power of two of rows, and so a subtree. The hashes add 20% among 100, and 0.4% among 16. Chosen |

These figures are computed, not measured.

## Decisions within it

- **One peer for each segment.** A stripe can be checked only at the end, so with several nobody could be blamed. The
  rebuild is parallel across segments instead.
- **The manifest needs n - f - 1 answers, and not f + 1.** The rebuilder vouches for it afterwards. With f + 1, the liars
  and one honest validator's miscalculation could have gathered a quorum.
- **The pace is the peer's own, 16 MB a second for all askers in turn.** Charging each asker's quota of answers would have
  held a rebuild to the old 200 MB a second in all, and let 33 liars have every validator decode 66 MB a second.

## Measurements

Seven real validators lost their whole disks in turn, the first few under load, in a debug build on an overloaded machine.
Each was whole again after 14 to 25 s. Peers computed from 3 of its 8 segments to 12 of its 23, and the rest were sealed
by the validator itself. An export then read every block. Among seven the saving is only a third, and it was not measured
in a larger network.
