# The state tree

Its lowest levels have since become [tiles](cost-of-a-transfer.md#the-tree).

**Problem.** Blocks execute before they are final, so several states are alive at once, on more than
one fork. Admission reads the state of exactly k blocks back, proofs read the settled one, and a
snapshot reads an older one for seconds, all while execution goes on.

**Options.** A tree changed in place needs undo logs, and locks for all those readers. A copy-on-write
tree makes each state a plain value. The same editing code was timed both ways: 45,000 random changes
to 750,000 leaves, one thread, the median of 21 blocks, twice, on a busy 32-core virtual Xeon.

| | A block | A transfer |
|---|---|---|
| In place, keeping nothing to roll back with | 20, 20 ms | 0.44 µs |
| Copy on write, keeping three older states | 54, 58 ms | 1.2 µs |

**Decision.** Copy on write. It costs about 0.8 µs a transfer, which is 3% of the burn but a real share
of a node without one. In return there is no rollback code and no lock on any read. If execution
without a burn becomes the limit, this is the place to look.

Four leaves share an allocation with their parent. An edit goes a level at a time, so that sixteen
nodes are hashed together. Proofs and snapshot chunks are one mechanism, a subtree with its siblings,
and both are hashed again before they leave, so a balance corrupted in memory is reported, not served.

**Figures**, for 12 million accounts, from single runs on the same machine:

- Genesis takes 0.22 s on one thread, and raised resident memory by 187 MB. The nodes add up to
  136 MB; the rest is put down to the allocator's size classes and to scratch space.
- Each further state at peak holds up to 45 MB of its own, and takes 9 ms to drop.
- A proof takes 4 µs. All 184 chunks of a snapshot take 0.3 s.
- Executing 45,000 transfers and dropping an old state takes 60 to 72 ms on one thread, and up to
  207 ms with the machine oversubscribed. With admission and live ids, that is 1.8 to 2.1 µs a
  transfer at best. The aim was 1.5.

**What failed.** A profile put 40% of execution in changing reference counts, which looked like cache
misses that could be overlapped. Reading each level's nodes ahead gave 59, 56 and 73 ms, and also
putting off the atomic operations gave 73, 61 and 94 ms, against 72, 70 and 60 ms for neither. The time
only moved to the copying itself, so both were removed.

**The burn** is a chain of dependent shifts and multiplications, which took 2.7 ns a round here. Its
speed is set by latency, so it should vary with little but the clock; only this processor was timed.
For the same reason, two threads on one core should hinder each other less than real contracts would.
