# Paying by order

The ledger forgets an id when its transfer expires. So two replicas that signed one payment with the same id [could both be paid](paying-twice.md), and the only safe
way was a shared database of signed bytes.

| Option | Verdict |
|---|---|
| Remember ids for a day | At 90,000 a second that is 7.8 billion ids, or hundreds of GB. A replica that wakes after two days still pays twice |
| Remember them for one more lifetime | Not built. It would stop a hoarded copy that was valid while the first held the id. It changes the admission rule and the documented reuse of ids, about triples the ids in memory at the default lifetime, and does nothing for a replica that signs later |
| One transfer for an order, with an expiry that its time fixes | Safe, but an outage of 30 s ends the order, and the replicas must then agree on another |
| Attempts with fixed expiries, of which the clock picks the current one | Pays twice as soon as a call is repeated after the paid attempt has expired. Planted as a bug, it fails four of the five Rust tests of orders, and the Python test of replicas |
| **Attempts with fixed expiries, each signed only on the absence of all before it** | Chosen. It needs no clock, no storage and no change to a node |

## What an absence proves

The rule needs an absence to cover the sender, id and expiry, or the same order with another amount would pay again. I expected to need a new kind of look-up. But a validator
already searches by sender and id, in every block that could hold the transfer, and shows the holder in place of an absence. So a conflict is a `Duplicate` whose terms differ.

A look-up shows signed bytes, which a liar can submit. So there is no call that only asks about an order, and a client may not sign all attempts to look them up at once.

## Smaller choices

- **The id hashes the payer and the time too.** With the order's id alone, two orders a few seconds apart would collide and two a few minutes apart would both be paid. A caller that wrongly read its clock for each try would pass its tests and pay twice later.
- **An attempt lives for half the longest lifetime,** like any new transfer. With a whole one, a time that is slightly ahead of the chain would be refused at first.
- **There are 20 attempts,** 10 minutes by default. More would outlast longer outages, but put off the final no and lengthen the walk. This is a judgement, and was not measured against other numbers.
- **After a new genesis, `pay --in-export` reads the old blocks.** I first meant users to look for the id in `tollway export`, but that did not finish on a node without a quorum.
- **The time must have 13 digits.** One in seconds would otherwise be an order of 1970, and be called expired.

## What it costs

An order that is paid by its first attempt costs one hash more than a transfer. Each unpaid attempt costs every later call f + 1 absences. A test that walks all 20 on four scripted nodes takes 1.8 s.
The walk has not been measured on a large network. Attempts that a committed block shows to have expired could safely be signed together, which would make it one round.

An unfunded order is finally declined after 10 minutes, where a transfer takes 30 s, and `fares.py` inherits that. Stopping at the first expired attempt would not be final, since another replica may have signed the next.
A quick and final no needs a transaction that takes the order's id and moves no money.

## What it does not cure

Two transfers that are signed by hand, with one id and different expiries, can still both be paid. No client or command signs such a pair, since an attempt follows only one that can never be ordered.
