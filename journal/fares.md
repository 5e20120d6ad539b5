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
