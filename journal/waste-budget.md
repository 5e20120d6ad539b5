# One waste budget for each lane

**Problem.** A transfer that a block leaves out pays no fee, yet every node stores it. [The first defence](junk.md) had grown into five
mechanisms: an allowance for each lane, a common fund with two ratios, a threshold for filling a block again, a second copy of the admission
rule in the proposer, and a token bucket for judging batches that wait. A liar's flood still got most of its lane's 256 omissions in every block.

**Now.** Each transfer that a lane gets ordered lets it have one left out, in that block or a later one. It can save up to its window. A batch
that would overdraw the budget, or make the block invalid, is passed over. The budget adds no constant, and is not part of a block's validity.

## Options

1. The old stack.
2. A budget that starts afresh in each block: an equal part of the 1,024 free omissions, and one for each transfer ordered.
3. **A budget that carries over between blocks, with no free part.** Chosen.

One run each, on a busy machine. Only option 1's last row is a release build, and its other rows are from [junk.md](junk.md). Option 3 was run
after the gateway and the client had been rewritten, so not every difference is the budget's.

| | 1 | 2 | 3 |
|---|---|---|---|
| One liar of four floods junk and replays: ordered, left out | 2,012, 6,205 | 2,034, 5,638 | 2,027, 539 |
| The same bytes sent to every gateway: ordered, left out | 28,320, 0 | 30,320, 1,000 | 32,320, **12,000** |
| One balance spent through every gateway: ordered, left out | 23,320, 0 | 26,320, 0 | 28,320, **14,000** |
| 16 validators, 4,000/s, a fifth repeated 20 ms later through one node at a time: p99 | 563 ms | **857 ms** | 566 ms |

Option 2 is the simplest, and passed every test. The last row is why it went: clients that fail over all turn to the same gateway, its batches
become mostly copies, and its other clients wait a block more. The common fund had been for that. Savings do the same job, and no lane can spend another's.
`bench --junk-kinds replayed` did not show the fault (p99 539 ms, against 535), probably because most of its replays are of transfers that are already committed.
No test has that row's traffic yet.

The price is in the middle rows. A client that races the gateways can spend what an honest lane has saved, so up to one transfer is carried
free for each that is paid for. The old design allowed that too, but only to a client that mixed the two in one block.

Only the first lane to deliver a batch earns from it, and every lane that sent it is charged. Otherwise a liar could earn a budget by relaying.

## What else went

- **The second copy of the admission rule.** `Draft`, in the ledger, judges a batch after those already kept, and then keeps or drops it. With no
  refusals a leader still makes one parallel pass.
- **The threshold for filling again.** A draft goes on from the first pass, so topping a block up judges only the spare batches, in groups that double.
- **The token bucket for judging.** Judging was dear only for the keys of new accounts, so `mostly_refused` checks none. Another lane's batch is
  judged again when its age in blocks has doubled: five times in its life at most. A batch of weak keys is therefore never rejected, and costs
  each leader that looks at it the key checks until it ages out. So does a batch of fresh junk. Neither cost has been measured since.
- **The tasks that expanded proposals, and their timers.** A proposal is kept by view, and expansion goes on from the first batch that was missing.

The delays before reports and batches were not derived from the block interval: they cover round trips, which a shorter interval does not shorten.
