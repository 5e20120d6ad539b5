# Two signers of one id, and a command typed again

## Two signers

Two replicas signed one order with the same id, two seconds apart, with lifetimes of 8 and 15 s. A fare of 250 was paid as 500. The gateway refused the second as
`duplicate`, the client looked its bytes up, heard nothing, and submitted them again until the first had expired.

There was a second road to the same loss. If the second copy expired first, or was only resolved, validators signed its absence although they had found the other
transfer under its id. The client then said `Expired`, which means "safe to sign again". A test of the node demanded exactly that.

| Option | Verdict |
|---|---|
| Stop on `duplicate` | One lying gateway could stop any payment |
| Stop on `duplicate` from f + 1 nodes | Refusals are unsigned, and one liar can be listed under many names. It names no payment either |
| Ask `GET /v1/transfers/{from}/{id}` after a `duplicate` | My first plan, since it changes no node. It misses the second road, where no node says `duplicate`. It finds another use of the id only for about one lifetime. And a look-up by sender and id cannot stay open to strangers, while a client that is handed signed bytes has no key to show |
| **The look-up of the signed bytes answers with the holder's certificate** | Chosen. The node had the holder in hand already, so there is no further search or round trip. Honest validators give it in place of an absence, so f + 1 absences now cover the id |

It costs a new event in the binary stream, which an older client takes for a broken answer. That happens only where ids collide.

Two checks keep the event from being abused. The node shows a holder only for bytes that the sender signed, or a guessed id would read someone's payment. The client takes only a
holder that expires within one longest lifetime before its own transfer, or later. Otherwise a liar could stop a rightful reuse of an id with last year's certificate.
I first wanted "the holder has not expired". That needs a clock, and a holder that expires between the refusal and the look-up would be paid twice.

**What it did not cure.** The ledger forgot an id when its transfer expires. A copy that arrives after that, or that a liar keeps until then, is a second payment. Only signing the same
bytes for one order cures that, as [paying by order](orders.md) does. On real processes a copy was paid when it was signed a second after the holder's expiry, or 0.4 s before it, or was delivered again after `Duplicate`.

### A copy that outlives the holder

That gap is now closed in the admission rule.

| Option | Verdict |
|---|---|
| Hold an id until one longest lifetime after its block | It needs no more blocks at a start. But two lifetimes of 54 s, signed 10 s apart, still pay twice, and the client has already said `Duplicate` |
| Hold it until one longest lifetime after its expiry | A later transfer is a duplicate now and valid in a second, so again no answer is final |
| **Refuse a transfer whose expiry is within one longest lifetime of the holder's** | Chosen. The time plays no part, and it is the very test by which the client believes a holder |

It costs what I had refused to pay below: ids stay for 90 s where they stayed for 30, about 240 MB more at 90,000/s, and a starting node reads two lifetimes of blocks.
A network of 0.1.0 may have pruned the older of those, so blocks below `first_height` hold their ids only until they expire.

### A holder in an earlier block

The search of old blocks at first covered only those that could hold the transfer. A holder is in an earlier one if the two lifetimes add up to more than the longest. With a longest of 20 s,
lifetimes of 18 and 19 s and 3 s between the signers, a late `resolve` said `Expired` in both clients, and signing again would have paid twice.

| Option | Verdict |
|---|---|
| Ask the ids in memory | The first attempt. They are dropped 2 s after they expire |
| Keep them for another lifetime | It doubles their memory, and still misses a `resolve` after a restart or the next day |
| Double the window of every search | Searches for receipts and for transfers that were paid would read twice as much for nothing |
| **Search the lifetime before, for the rows that were not found** | Chosen. The last use of an id there has the latest expiry, so it alone decides |

An absence now takes two searches in place of one, and two lifetimes of blocks. That cost has not been measured under load. A follower that prunes makes only the first, since it may keep no more than one lifetime.

## A command typed again

`pay` without `--save` wrote `payments/ID.json` under a random id, so a second run never looked at it.

| Option | Verdict |
|---|---|
| Search `payments/` for a file with the same terms and no certificate | It reads every payment ever made. It misses a run that was killed between saving the certificate and saying so, and two runs race |
| Derive the id from the terms | A finished payment could not be made again until it had expired, and after that nothing is noticed |
| **A claim: a file named after the terms, locked during the run and removed as its last act** | Chosen. One look-up by name, and the lock tells a live run from a dead one. It costs one more small file, and its syncs |

A run that finds a live twin could pay as well, wait, or stop. Paying, and waiting too, pay twice for someone who suspends a hung command, or opens a second terminal during an outage.
Sharing the twin's payment would tell two parallel jobs that both were paid. So it sends nothing and exits with 4, and scripts that mean two payments give `--save`.

Removing a claim removes its drafts too. Otherwise a run that stalled in its first sync could wake after its twin had finished, and pay again.

A claim has no age limit, since any limit pays twice just beyond it. So a command that was interrupted last week is finished by today's equal one, which says so.
A run that is killed after it has removed its claim, and before it exits, has printed its result.
