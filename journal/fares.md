# More kinds of transfer

**The problem.** Tried as a transit back end would use it, the ledger could do one of ten everyday jobs without a workaround. A fare split three ways
paid two of its legs, a lost card could not be blocked, and a bus could not upload its taps. Every new kind has to keep the promise that whatever is
ordered succeeds, by looking only at the state k blocks back and at the blocks since.

A design on paper had a rule for each kind. Reading the code that each would touch changed four of them. Those options were weighed by argument, and
only the chosen ones were built.

## What was chosen

| Question | On paper | Built | Why |
|---|---|---|---|
| Where held money is | It leaves the balance, and execution returns it when the hold ends | It stays in the balance, and comes off the reserve | A return is a change of balance with no transfer. Statements, exports and audits are made from blocks alone, in any order, and would each have needed the open holds. Now a hold ends with no work and no index by time, and balances still add up to the supply |
| How a replaced key is checked | A transfer names its key's version, and the state keeps every key | It names the key itself | A signature's verdict then needs no state, so no lane waits for a version, and a card need not know one. It costs 32 bytes, and only after a key is replaced |
| How a tap lives for a week | It is a transaction with a long expiry | Its payee presents it in an ordinary transfer | Live ids, queues, absences and searches of history all count on a short life. It costs a second signature, and the payee pays the fee |
| Transfers that touch two accounts | All are judged in block order | Senders are judged in parallel as before. Taps, declines and changes of control come after them, on one thread | Plain transfers keep their shards. A capture needs no second shard, since only its signer could repeat it. A freeze so counts from the next block, and nobody sees a block's certificates one before another |

**A cancel has the sender, id and expiry of what it cancels,** even when the payee signs it. So the duplicate rule excludes one of the two, and
every look-up finds the cancel as the id's holder with no new code.

**An owner may freeze an account that has no controller.** Nobody could then unfreeze it, or else the thief could. Account 0 becomes its controller.

**The state** is two more arrays in the same tree as the balances: four bytes an account that point to a chain of 32-byte cells. A profile with one
hold fits one cell. A sparse Merkle map would give memory back, but needs its own chunks, proofs and differences. Cells are never freed: an account
keeps what it once needed, at most 19.

**A transfer stays `Copy`,** with its terms inline. That makes every decoded transfer about twice as large, though a plain one is read from its first 56 bytes.
Terms behind a pointer would keep the size, and break every program written for 0.1.0 that uses a transfer twice.

## What went wrong

- **A named key lets anyone make a good signature for any account.** A private node shows a refusal or an id's holder only for signed bytes, so a stranger
  could have read those. Admission and look-ups now first ask whether the key is the account's first, present or previous one.
- **A hold cannot be freed by the time of the block that is being judged.** A capture may be in a block between the base and that one. It ends by the base's time,
  so the state has its block's time.
- **The first restorer chose a snapshot's layout by the version that the node knew.** A wiped node on a network that had been raised to version 2 knew only 1,
  and refused every true snapshot. The simulation showed it. The layout now comes from the first chunk, and is checked against the version once that is known.
- **`export-state` would have given a stolen account back to the thief,** since a genesis has only first keys and no freezes.
- **The commands read a key's file twice,** once to ask whether the key must be named. That hangs on a pipe, as an existing test showed.
- **The first generator of mixed traffic signed during the run,** and fell behind: plain payments too waited 7 s. It now signs all but captures beforehand.

## What it costs

**Plain transfers.** Four validators on 32 cores without IFMA, with 12 million accounts. The two commits ran in turn, three times each with new seeds, and every audit was clean.

| | Before (f95b970c) | After (81270efa) |
|---|---|---|
| 90,000/s for 14 s, 25 µs burn: a validator's CPU for a transfer | 46.6, 45.0, 43.9 µs | 46.1, 44.3, 44.4 µs |
| Its p99 | 559, 557, 552 ms | 559, 556, 555 ms |
| Its memory | 1,040, 1,040, 1,015 MB | 1,089, 1,069, 1,083 MB |
| 250,000/s for 6 s, no burn: CPU | 19.2, 18.8, 18.6 µs | 18.9, 18.7, 19.6 µs |
| Its p99 | 615, 632, 620 ms | 674, 614, 618 ms |
| Its memory | 1,399, 1,444, 1,435 MB | 1,555, 1,496, 1,575 MB |

The medians of CPU differ by −1.3% and +0.5%, which is less than the spread. The highest rate itself was not searched for.

**The ledger alone** shows a cost that those runs hide. This is one core's time for a block of 45,000, twice each, from `cargo bench -p tollway-ledger`:

| | Admit | Execute |
|---|---|---|
| Before | 9.2, 9.8 ms | 39, 40 ms |
| After | 17.7, 18.6 ms | 40, 45 ms |
| Prefetching only a transfer's first 56 bytes | 17.6, 17.9 ms | 40, 45 ms |
| That, with absent profiles passed as null pointers, and more inlining | 16.8, 18.2 ms | 42, 46 ms |
| After, with half holds and captures, and a million holds open | 21, 30 ms, with no ancestors | 63, 74 ms |

**So admitting a plain block takes nearly twice as long, and that is open.** It is 0.2 µs a transfer, but it lies between a cut and the vote. Both guesses at the cause were
wrong, and are kept as [a patch](trials/lean-admission-trial.patch). The next suspect is the stride: a block's transfers now span three times the memory, and admission passes over them
several times. Copying the 56 plain bytes once into a dense list would show it.

**A rush hour of holds, captures and splits,** from `tollway-rig journeys --burn-us 0 --seconds 14`, on 12 cores with IFMA at 90,000/s:

| | `--plain` | The mix |
|---|---|---|
| p99 | 542, 536, 537 ms | 547, 558, 904 ms |
| A validator's CPU for a transfer | 11.6, 12.2, 11.3 µs | 13.2, 14.0, 13.4 µs |
| Its memory | 907, 916, 914 MB | 1,144, 1,145, 1,202 MB |

The aim was a p99 within 20 ms of plain payments', and one pair of three met it. The machine's other cores and its disk were busy, and the 904 ms was not traced.

With the 25 µs burn on 32 cores, CPU was 45 to 48 µs against 51 to 58, and memory 275 to 366 MB more. A split of three legs weighs 2, which accounts for 2.5 µs of that.
Those runs had the first generator, so their waits mean nothing. No run was long enough to open more than a few hundred thousand holds.

## Left to do

- A gateway's queues share by count and not by weight, and the fee is the same for every weight. So a sender of the longest transfers gets up to three times its share of a lane.
- A gateway refuses a cancel while it has the payment pending.
- Followers show references, and cannot search by them.
- A profile has no proof.
- The rig's lying validators make up only plain transfers. The races between kinds come from clients.
