# Shares go by name and weight

**Problem.** A gateway knew a client only by its address. So a stranger with a thousand addresses had a thousand shares, and all tills behind one proxy had one. Transfers and turns also each had a round robin of their own.

**Chosen.** The fair queue's tree has one more level at its top: *parties*, which take turns by weight. A credential's name is one, and all anonymous callers together are another. `Turns` now waits in that same queue.
A name stands in for the address wherever work is charged: in quotas, in places of the lane, and in debts.

- **A weight is a scope,** so credentials that were issued before it still verify.
- **A source's key holds its weight,** scaled to the anonymous weight as its token is admitted. So no queue needs a setting, and the operator's change takes effect at once.
- **A round is as long as with equal weights.** Were a turn simply multiplied by its weight, one caller of weight 255 would take ten blocks of a small lane in a turn.
- **A bad token on a payment is not an error.** A revoked or expired credential would otherwise stop a till that could pay with none.

**On real processes,** four private validators with blocks of 12,000 were offered 30,000/s by each of two Rust clients at one address. Anonymous, they got 250,781 and 250,146 while both had a backlog.
With weights of 1 and 3 they got 74,471 and 223,407. In both runs those blocks were 99% full, and nothing expired.

Quotas are still a mechanism apart. They take back what is held, by closing connections, where the queue orders what waits.

**Oldest first.** When a block showed that a sender could not pay all that it had queued, each transfer was judged as if all the others went first. So the oldest were parked, and the newest sent. Now only what has left the queue counts against
a transfer, and parked ones return by expiry. That is not enough for a thin float, since the client chooses what it resends: with a float of one block at 8,000/s, and a client that lets new fares pass refused ones, the worst wait was still 28.9 s.

## What we had hoped to delete

| Mechanism | What became of it |
|---|---|
| The list of copiers | Gone. A copier is a validator in debt |
| `overtaken.rs` | Tried: riders with under 10 intervals to live simply had a flow of their own ([the patch](trials/short-lives-trial.patch)). A backlog's oldest then get half of the turns, and 8 of 800 fares were never ordered in `a_backlog_that_one_gateway_took…`. Kept |
| Debts by address, and paid turns | Kept. They are all that tells one anonymous caller from another, and by default every payer is anonymous. Without paid turns a till waits a round of all strangers |
| The estimates in `Backlog::has_room` | Kept. [No simpler rule will do](bugs/bug-older-fares-wait.md) until a gateway may hand rows back |
| The second parser of HTTP/2 | Kept. It bounds trailers and header tables, which no request or credential ever sees |

[This patch](trials/credit-trial.patch) tells a caller how much of its share is unused. No client asks yet, so it is not in the product.
With full blocks there is little for it to gain. Seven validators with room for 38,000/s, offered 68,000/s for 12 s, committed 36,700/s, and the worst wait was that of first in, first out: 9.9 s, in one run.
Credits have not been raced, and may yet help [when cores are short](lighter-mempool.md#taking-the-misses-together).
