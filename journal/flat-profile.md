# No small change makes a transfer cheaper

**Problem.** Without IFMA a validator takes 17.1 to 18.6 µs a transfer at 250,000/s, and the target is about 12. Signatures alone take [10 to 11](vouching-with-slices.md#what-stands-in-the-way), so all else would have to fall from 7 to 2.

Every figure here is from four virtual EPYC cores with IFMA, beside builds that kept the load average between 100 and 300. The machine had no hardware counters. So trust shares, and not rates.

## The profile

Four validators, a million accounts and no burn, at 88,000/s under the load described below. A validator took 9.8 µs a transfer.

| Threads | % of a validator | The largest parts |
|---|---|---|
| Checking | 39 | The library that verifies, 27. Copying, 1.9. The memory of verified transfers, 1.4 |
| The runtime | 34 | The kernel, 8.3. Votes' signatures, about 4. Copying, 1.7. Encryption, 1.1 |
| Deriving | 11 | Looking senders up in recent blocks and slices, 2.7 |
| Executing and storing | 9 | Hashing, 1.4 |
| Following blocks, and clients | 7 | Nothing over 0.9 |

The runtime took a quarter of a core at 55,000/s, and a third at 22,500/s with eight threads. So most of it is paid for views, frames and requests, and not for transfers.

**Tried: a filter of the accounts that a block names.** With slices a sender is looked up in up to ten summaries, and is in none of them. [The trial](trials/account-filter.patch) gives each summary 16 bits an account, and skips the lookup on a miss.
Two nodes with it ran beside two without, twice. The lookups fell from 2.8 to 3.1% of a node to 2.0 to 2.3%. But the threads that derive took 1.32 to 1.46 µs a transfer with it, and 1.31 to 1.43 without.
Building the filter may take back what it saves, which was not traced. That program also had an idle heap sampler. The ledger's tests pass with it. It was not kept then. [A filter came later](path-of-a-view.md), to spare the close a second summary.

**Weighed and not built.** Larger checks without IFMA would save a validator 1 to 1.5 µs by estimate, but [they cost waiting](vouching-with-slices.md#a-checks-size). Only arithmetic that takes several square roots at once would reach the target.

## The burn still counts a split by its weight

A split of 8 weighs 2, so it burns a quarter of what 8 payments do.

| Option | |
|---|---|
| Burn once for each leg | A few lines. But budgets, the floor and the largest block all count weight. Liars who filled their lanes with splits would then force four times the execution that anyone had budgeted |
| Have a split weigh as many as its legs | Right, but weight is in batches' headers, and does not depend on the protocol version. It would change the wire format, and the bounds on requests |
| **Quote no figure with splits beside a burn** | Chosen. `bulk` refuses to make one |

## A load for comparisons

`load --under-way` has no splits, and a trace has no room for legs. `tollway-rig bulk` is a closed loop of requests of 1,024 through the ordinary client, which verifies every certificate. It then compares every balance on every node.
It took about 2 µs a transfer.

In one run each on those four cores, it carried 88,000 single transfers a second, and 483,000 payments in splits of 8. TigerBeetle carried 121,000 there. That shows only that the comparison runs: the target is for eight quiet cores.
