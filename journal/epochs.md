# Changing a running network

Changing a fee took a new genesis: an outage, a new file in every till, and a history that started again. The header's bytes cannot change, since every client, the block
log and `data/headers` depend on them.

## A change of rules needs no new engine

The plan was one engine for each epoch, and to begin with epochs that change nothing. Reading the code showed what each switch would put at risk: a new journal that looks
lost, the guard's two blank terms, views that start again, and an engine that bans peers for another epoch's votes. The engine sees only hashes, and knows nothing of fees.
So an epoch that keeps the validators keeps the engine, its journal and its views. No vote can be signed twice across such a boundary, because to the voter there is none.

## Where the chain records it

| Option | |
|---|---|
| A field in the header | Breaks every client and file |
| A transaction | Known only after execution, k blocks late, and it needs a new state layout |
| The change's bytes as further lane tips | Blocks would be self-sufficient, but a node that skips to a snapshot needs another way all the same |
| **One more tip, the mark: the epoch's first height and the change's hash** | Chosen. Each change names the mark before it, so any one block commits to them all |

The mark has the top bit of its number set, so that it is found without knowing how many validators there are.

The cut carries the whole change, and not its hash as planned. A voter then has nothing to fetch, and a leader cannot name a change that it withholds.

Three traps, each found by argument:

- **A change that is notarized but not committed may lose to a rival.** A notice longer than the longest uncommitted run, 32 blocks, would avoid that, at 16 s for each change.
  Instead a block is neither derived nor executed until its epoch's change is committed, and leaders repeat the last block meanwhile. So a notice can be one block.
- **That can leave a validator stuck.** If it missed the finalization and the quorum needs it, none would follow. It asks its peers for the boundary, which holds one.
- **A power cut could lose a change that a finalized block names.** So the change is synced before its block.

## Clients

**A client that had missed a change would have called a wrong fee verified,** since a receipt's fee is worked out and not proved. Making a client prove that it knows every change
would have added a path to each receipt. Instead the state's `openings` hash covers the fees wherever they differ from genesis. A stale client, or one of 0.1.0, fails to verify.

**`fee_limit_too_low` is certain, so it has to stay tied to genesis.** A limit below a raised fee gets a new code, which is checked after `duplicate`, and a cut does not lower the least limit.

**Polling would cost every network something.** Nodes announce epochs in two headers, and only once there is one. The first version signed the higher of the last two fees for good.
After a mistaken rise to a huge fee, its repeal would then have helped nobody. A client now drops the old fee once a verified block shows that the new epoch has begun.

A fee near 2^64 still got past that. Its sum with any amount overflowed, so the client refused the transfer by itself. It called paid orders refused, and never heard of the repeal.
The fee limit now stops where the sum would overflow.

## Checked

With an epoch every few blocks, no simulated block is late. On 16 processes at 2,000 transfers a second, a rise in the fee delayed no block either (one run).
Without the sync of a change before its block, the simulated chain does not go on after a power cut.

## A protocol version that old clients can ignore

Clients of 0.1.0 read genesis and hash it, so a new network's first version had to go somewhere that they accept.

| Option | |
|---|---|
| A new field, or `version` 3 | They refuse the file |
| An opaque hash of the first state | They accept it, but every state layout would have to know about it |
| A change that is approved along with genesis | A second file that must never be lost |
| **The end of `name`** | Chosen. It is hashed already, and people can read it |

The first version also gave no reserve for a block of an unknown version. The tip then fell back on the cautious reserve, whose assertion failed. Only deriving and executing wait now.

[handovers.md](handovers.md) has the changes of validators.
