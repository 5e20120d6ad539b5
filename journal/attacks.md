# Five attacks, and what two more attackers found

**Problem.** A reader who had not written the node found five attacks in half an hour, and one halted the chain. All but one
had the same cause: something was shared among peers on a first-come basis, or was charged after the work was done.

## The rule

Each peer has its own part of everything, charged on arrival. [Internals](../docs/internals.md#what-one-peer-can-cost) lists the parts.

### The pool

It had equal parts and as much again for whoever came first. Liars that fill the common half at one validator make it drop an
honest batch, and if they also deny holding that batch, no leader names it for 8 s. Options, weighed on paper only:

| Option | Why not |
|---|---|
| When full, drop from the longest lane | An honest gateway cannot see what a victim has room for, and liars still get the whole pool checked |
| The common half only for lanes with no recent waste | 33 liars take turns at it |
| A window that grows with what a lane has had ordered | Sender and receiver see a commit at different moments, and the margin for that came to six times the window |
| **Fixed equal shares, and a gateway that keeps to half of its own** | Chosen |

What decided it: a gateway sends each batch to all n, so its link already limits it to about 1/n of the whole. Among 100, at
1 Gbit/s, that is 5,500 transfers a block, and the window is 4,800. The common half was mostly of use to liars.

The price is that a spoiled batch holds its place for 16 blocks, where it was four, and so clients' copies narrow a gateway's window
for longer. At first a short batch cost a flat 16 transfers. Among four validators that allowed 17,000 in a lane, and the test of
tiny batches failed. The cost now grows with the share.

### Scattered batches

A leader cannot tell 34 honest holders and 33 liars from 67 honest holders, so some fetching after the proposal is unavoidable in this
design. The one node sure to have everything is the leader. It is asked second: asked first, it would serve every validator that is a little slow.
What was fetched is kept until the next commit.

I expected that keeping it would make failed views converge. **It does not,** since the liars' reports choose which batches the next
leader names. With large batches views still failed, until a voter stopped giving up after 0.5 s. That limit only ever saved time against
a leader that withholds, and such a leader can use up its view in other ways. In the simulation, waiting alone also stops `scatter`:
the planted bug went uncaught until it undid all three changes.

### Messages

The transport counts messages, not bytes, and has no way to slow one peer. So the only penalty that stops the cost of receiving is to
disconnect, and only waste may count towards it: an honest lane can be as fast as any flood.

### Wrongly signed votes

Dropping a suspect's votes would be simplest. But the engine's complaint does not say what it is for, and a validator with a damaged
disk may be needed for a quorum later. So they are checked alone. At first each bad vote also got its sender disconnected, and the p99 under
`bad-votes` was no better than before (3.0 to 3.8 s, against 3.0 to 4.2). I blamed the disconnections, which turn liars into absent leaders, and now only the
first offence has one. It then gave 2.9 s. In so short a run the 33 first offences may account for that, but no longer run has shown it.

### Blocks shown to a minority

A block is now executed and saved after it is notarized, and not after it is judged. That puts one short write and sync between the two votes.

## Measured

100 validators and a follower on one EPYC of 32 cores, 33 liars, 20 ms round trips, 1,000 transfers a second for 16 s. Old and new ran in
turn, three times each. The old node is 20e3bd5's, and the new is cf9ada5, before either attacker. The calm network already uses 22 to 25 cores.

| | Old p99, s | New p99, s | Old: worst node | New: worst node |
|---|---|---|---|---|
| Calm | 0.77, 0.80, 0.80 | 0.79, 0.80, 0.83 | 0.22 cores, 134 MB | 0.25 cores, 136 MB |
| `scatter` | 18.5, never, never | 3.5, 4.6, 5.0 | | |
| `bury` | 13.2, 17.5, 19.6 | 2.1, 2.2, 2.2 | | |
| `hoard` | 0.8 | 0.8 | 2.2 to 2.3 cores | 1.4 cores, 397 MB |
| `stuff` | 0.8 | 0.9 to 1.0 | 1,465 to 1,684 MB | 251 to 279 MB |
| `bad-votes` | 3.0, 3.4, 4.2 | 3.0, 3.5, 3.8 | | |

`hoard` was still over its bound of one core, so the shares were cut by a fifth and judging by more than half. `fill-pool` and `slow-snapshots` were fixed
by reading: their lies never showed harm on the old node.

## The attackers

Each had not written the code, read it, and ran 100 validators on a Xeon of 32 cores. **Both won.** Single runs:

| Attack | It gave | Cause | After the fix |
|---|---|---|---|
| 4 MB answers to the lease's questions | 1,786 MB | Any answer to an open question was free, and was decoded into 800,000 parts | 301 MB and 0.33 cores, with the next two |
| Requests for headers | 1.54 cores | Charged for bytes sent, not for reads | |
| One sound vote repeated by suspects, with `hoard` | 1.18 cores | Each copy was checked | |
| 29,000 copies of a batch, named 3,000 times in a block | 1,359 MB | **My own fix:** a slot for every copy | 197 MB |
| Old junk, and a budget of zero | p99 11 to 13 s | **My own fix:** junk was judged slowly, and 33 batches of it filled all that a leader looked at. One late report made the room zero | 5.1 s |
| Large scattered batches, no burn | p99 8.7 s | Voters gave up after 0.5 s | 5.4 s, and no view refused |
| Old paid batches (second attacker) | p99 34 s; 19 s among 16 | Every lane's first batch tied, and the oldest won | **16 s;** 1.7 s among 16 |
| Unpayable openings (second attacker) | p99 9.4 s | **My own fix:** a leader now looked at 33 more batches, and checked every key in them | 4.3 s |

Three of the eight were made by a fix. Where the p99 is still near or over 5 s, the liars send a burst to all 67 honest nodes at once, and the one
machine has no idle core. In the run of 16 s they also paid for 113,000 transfers, which 100 nodes then executed on it, and reported a budget of
zero, so that an equal part of a block was probably less than an honest lane needed. None of this has been tried on separate machines. The last two fixes have had no fresh attacker.

## What it costs in calm

At 100 validators the lease's questions and these changes together took a node from 0.22 to 0.25 cores. With 12 million accounts and 3,000 transfers a
second, that leaves the one machine nothing to spare. On the Xeon, run in turn, the p99 was 875 and 927 ms before, and 905 and 1,279 ms after. On an EPYC the
new code gave 2.2, 4.4 and 9.9 s, the last two while its host was busy, and **it did not hold its blocks to 500 ms**. The old code's figures from those runs were
lost to a mistake in the command, so how much of that is new is not known. Nor is the change in the highest rate with no burn, for the same reason.

## Left

- A lying leader can make a victim fetch 75 answers of 4 MB that nobody is charged for: 0.3 cores and 200 MB.
- Liars that report a budget of zero make the slowest honest validator set the size of blocks.
- Answers that come after a fetch has ended are charged to honest peers. An attacker reached 22 MB a view, and thought that 36 would get one disconnected.
- Lanes' turns remember only who was served last, so a lane that wants more than an equal part can wait behind 33 that pay.
