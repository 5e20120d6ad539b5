# Expiry at the gateway

## Two faults with one cause

The gateway applied the admission rule at the time that it expected of the next block: its own clock, or the last
block's time plus an interval.

- A node whose clock was 4 s fast called live transfers `expired`, which is not retryable. Other nodes ordered them.
- Just after a block was due, and before it was committed, that expectation was one interval too early. A client that
  sent transfers then, expiring 1 ms before the following block, had them spread for no fee. They were dropped from
  the gateway before their batch was found spoiled, so nobody was blamed, and they spoiled honest clients' batches.

## What was chosen

`expired` now needs a committed block later than the expiry. The clock decides only `expiry_too_near`, which is
retryable and claims nothing about other nodes. It is given to whatever does not outlive the next block by the length
of a full queue, two intervals. That needs no memory of senders, so more accounts do not help an attacker.

What expires in flight all the same counts as waste, like a transfer that a block had to omit. An honest sender's
backlog expires over several blocks in a row, and each used to double its pause: six such blocks would have cost
it 16. Waste that turns up during a pause no longer lengthens it, and the same six cost 3.

Dropped on paper:

- **No clock at all, only a margin after the last committed block.** During every stall, the gateway would take
  transfers that the late block is sure to miss.
- **`overloaded` in place of a new code.** A client with a wrong clock or too short a lifetime would never learn why.
- **A longer margin for an address that wasted.** After an outage, every honest client with a lifetime of 3 s would be
  refused for as long as its address was remembered.
- **A margin that follows the pool's length.** Liars can fill the pool, and would shut out short lifetimes.
- **Three intervals.** A lifetime of 3 s would often be too short for a second node.

## Measured

Four validators on one very busy machine, not a release build, one run each. Each junk transfer is from a random one of
188,000 funded accounts. With 2,000 honest transfers a second for 15 s:

| | Junk sent | Spread for no fee | Honest p99 |
|---|---|---|---|
| No junk | | | 541 ms |
| Expiring 1 ms before the next block, before | 150,038 | 150,038 | 1,073 ms |
| The same, after | 150,038 | 0 | 534 ms |
| Living just past the margin (`--expiring-blocks 2`), after | 59,915 | 0: all were ordered, and paid | 546 ms |

To lose transfers in flight the attacker must first fill the blocks. With one thread a node, a burn of 300 µs, 1,000 honest
transfers a second and 8,000 of the attacker's:

| The attacker's transfers live | Paid | Spread for no fee | Honest p99 |
|---|---|---|---|
| Just past the margin | 19,123 | 4,414 | 3.4 s |
| The same, on another run in which refused ones were sent again | 37,528 | 37,584 | 2.4 s |
| For 40 blocks | 20,884 | 0 | 3.3 s |

So about one free transfer for each paid one was the worst seen, and the harm is that of any paying flood from the honest
clients' own address. Counting waste by sender does nothing against this attacker, who hardly uses an account twice.

## The checker

It held a refusal as `expired` to nothing, since the transfer may rightly have been ordered before it expired, and it held
other words of expiry only to the ledger's last block. A diary's clock cannot be compared with block times. But a block
that holds a transfer was not committed before that transfer was first sent, which bounds what any node can have known.
With that bound the old gateway fails 8 of the simulation's seeds 0 to 12, and the new one none.

## Other uses of a clock

Offering a transfer again went by the clock too. A node that was 4 s fast stopped 4 s early, and then counted the expiry
against the sender. It now goes by the last committed block's time plus an interval.

`expiry_too_far` also goes by the node's clock, and is retryable. `duplicate`, absences and the status of a transfer go by
committed blocks. The clients and the command line use their clocks to choose an expiry, and the Rust client to switch from
submitting to asking. None of them concludes `Expired` without f + 1 signed absences.
