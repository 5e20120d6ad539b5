# Lying gateways

**The problem.** A third of the gateways may drop, hold or refuse what they are given, always or only sometimes, and the p99 must stay within 300 ms of a calm one. So
well under 1% of transfers may be lost at them. The client of [client-retries.md](client-retries.md) waited 2.5 intervals before it tried another, and took a gateway back as soon as it
certified one transfer. A liar that dropped only some senders, or only held transfers, kept its share. A client with no history tried gateways one at a time, and in simulation waited 10 s.
It also guessed the length of queues from drips of certificates. That took honest gateways for slow ones as an overload began, and left a transfer at a slow one until it expired.

## What is late

Waits are a sawtooth, from about 100 to 600 ms by the moment of sending, so two waits cannot be compared.

| Option | Verdict |
|---|---|
| Each gateway's mean wait | Needs about a hundred requests to see through the sawtooth, and a round of gateways can fall in step with the blocks. Rejected on paper. |
| Each gateway's mean time behind the others | Sees a steady delay of 50 ms. But a liar can spend that mean on a quarter of the requests, which costs the p99 as much. Rejected on paper. |
| **Late if one that left 100 ms later was certified 100 ms sooner** | Chosen. One request is evidence, and it is hedged in time for the next block. |

A liar can use both margins unnoticed, and `just-in-time` uses 70 ms of each. A fixed margin is too little for a network whose gateways differ more. Keeping a margin for each gateway, and taking the
median, still sent 7.4% extra where 13 of 16 were 300 ms away, since the avoided ones never updated theirs. Now the one margin grows while most gateways are being penalized: 0.4 to 1.6% in three such cases.
The price is that on a crowded machine it grows for liars too.

## What it costs a gateway

| Option | Verdict |
|---|---|
| The old breaker, whose pause doubles | A liar that strikes whenever it is trusted gets three strikes into 40 s, or 1.5% of the transfers. Rejected on paper. |
| A weight by the decayed share of late transfers | Needs a floor, a prior, a time constant and an exponent. And a liar could drop all of one sender's cheaply. Rejected on paper. |
| **256 rounds for each spoiled request** | Chosen. It bounds the harm of any strategy, and a till that pays once a minute remembers as long as a busy client does. |

One stumble spoils every request under way, which would keep an honest gateway out for minutes. So 25 s after the last, they count as one. That lets `drop-in-spells` strike about every 30 s.

In the model of `tests/scripted/liars.rs`, with 5 liars of 16, from 10 s after they start. An equal share is 312 in 1,000:

| The liars | Sent to them, in 1,000 | Slower than any calm wait, in 1,000 | Worst wait, ms |
|---|---|---|---|
| Drop all | 0 | 0 | 1,120 |
| Drop one transfer in 100 | 8 | 0 | 1,100 |
| Drop one request in 20 | 27 | 1 | 1,120 |
| Hold one request in 20 for a block | 34 | 1 | 940 |
| Hold all for 200 ms | 11 | 4 | 700 |
| Refuse one request in 20 | 27 | 0 | 520 |
| Strike whenever they are trusted | | 3 | |

## A client with no history

Nothing overtakes a lone payment. Doubling the gateways asked takes six rounds to pass 33 liars, which is too slow if each round has time to be certified. So the total grows as 1, 2, 5, 14, 34.
Only one transfer of a client is sent so, which keeps a stall from multiplying its load. In the model, with the first 33 of 100 lying, one payment took at most 3.5 s, and 50 together 4.0 s.

## Queues

A gateway says in a header how long the connection's queue is. An event would have changed the binary form for every client, and left JSON without it. The client believes only the median: any
allowance for a gateway's own word would be a liar's for the asking. In a full network penalties are ignored, since room then matters more. No queue excuses over half of a transfer's life.
In `flood-onset.ron` four seeds of 20 gave a share of 0.85 or less. Now the least in 24 is 0.88, and the next 0.93.

## Measured

The longest wait in simulation, with only the gateways lying, one seed each. Half of the payments have a client with no history:

| Validators | `drop-all` | `refuse-all` | The three that lie sometimes, with `just-in-time` |
|---|---|---|---|
| 31 | 2.8 s | 2.3 s | 1.8 s |
| 100, for 9 s | 2.4 s | 1.8 s | |

On 16 real validators with 5 liars, 20 ms round trips and 5,000/s, one run each on a shared machine, the p99 from 10 s on was 651 ms when calm, 672 under `refuse-all`, 638 under
`delay-sometimes` and 788 under the gateways' half of `just-in-time`. With liars leading first, on a busier machine, it was 789 under `censor` and 731 under
`slow-proposal,slow-quorum,false-refusals`. At a load average of 130 to 150 on 32 cores those two gave 1,800, and a calm run 932.

## Mistakes

- A refusal was first held against a gateway only if the very next one took the transfer, and retries went only to trusted gateways. Once a leader had made every honest gateway late, the
  liars were the trusted ones, and passed each transfer among themselves for nothing: 460 in 1,000 were late. Now the last to refuse is blamed, and only the first retry keeps to the trusted.
- A transfer that expired at a gateway which had dropped it was never looked up, if its client had nothing else under way. The simulation found that in the first run of `drop-all` with stalling leaders.
- A request's time behind the others started again whenever the backlog held something older, and each hedge put something older there. It now only pauses.
- The machine has fewer rules that guess, but it is not shorter: the scout took the room that the guesses left.
