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

### On another machine

A `pay` with no order that is retyped where no note can be found still pays again. The ledger cannot tell it from a second, equal fare, since the two commands have the same inputs.
An id that is derived from the terms and the time merges two true fares within a period, and still pays twice across a period's end. A search of the payer's recent transfers refuses every second equal fare, misses one that is pending, and needs a credential.
The only sound cure is to refuse a payment that has neither an order nor `--save`, which would break every first example.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Outcomes

`deliver` takes transfers that are signed already, and `pay` is built on it. The clients spread requests over the nodes,
go round those that are down, slow or lying, and retry until one of these holds:

| Outcome | Means | Rests on | Pay again? |
|---|---|---|---|
| `Certified` | In the ledger, at that position, for good | A quorum's signature | No |
| `Duplicate` | Another transfer with its sender and id is in the ledger. You get that one, with its certificate | A quorum's signature | No: compare the terms |
| `Expired` | In no block, and never will be. Nor will another signer's | The signatures of f + 1 validators | Safe |
| `Refused` | No block of any network can hold it | Its own fields | Safe, once mended |
| `Unknown` | Your timeout came first, or no node finds the signature good | | **Not yet** |

Up to f of 3f + 1 validators may be faulty. No outcome rests on how many of the listed nodes say a thing. To learn of an
expiry while f validators are down, list at least 2f + 1 of them, or a load balancer that does not keep you to one.

If no node can be reached, the reason is in an `Unknown`'s `cause`, or in Rust in `Client::why_unreachable`.

Three mistakes end less plainly than you might expect:

- **A bad signature** ends as `Unknown`, with `bad_signature` as the last refusal. Nobody signs that refusal, and the
  bytes may be a payment that an earlier network made, or a damaged copy
  of one. So save the network's id with the bytes. If someone else signs for you, check the signature before you save
  it. Once a payment of its own with the wrong key has expired, `tollway resolve` proves it unpaid by reading the blocks
  since.
- **A fee limit that is too low** ends as `Expired`, and only after the expiry. A node calls a limit below the fee of genesis
  `certain`, but nobody signs that, and another network with a lower fee may have paid those bytes.
- **A sender that does not exist** ends as `Unknown`, with `unknown_account`, once the transfer has expired: there is no
  key to tell which network it was signed for. If you know that it was this one, `latest_block` proves it unpaid when
  that block's time is past the expiry and its carried state lacks the sender. `tollway pay` and `fares.py` do so.

A transfer that its sender cannot afford is retried until it expires, since the money may be on its way, and a node's
refusal may be false. It ends as `Expired` one longest lifetime later, with the last refusal as the reason. For a quicker no, cancel it.

### Choosing a lifetime

A gateway takes a transfer only if it outlives the next block by two block intervals, the time that a full queue takes.
Otherwise it answers `expiry_too_near`. So **the shortest usable lifetime is three intervals, 1.5 s by default,**
counted from when the transfer reaches a node, by that node's clock. Give at least 3 s, which leaves time to try a
second node. The clients' default, half of the longest allowed, also outlasts a failed leader or a backlog. (On a
network whose longest lifetime is under eight intervals, the two intervals shrink to a quarter of that lifetime or less.
Under four, an order that misses its first attempt may miss them all.)

Without an order, the clients date a new transfer by their own clock, so keep that within half of the longest lifetime. With a slower one
it ends as `Expired`. With a faster one it is refused as `expiry_too_far`, and stays `Unknown` until the chain's time
has caught up, whatever becomes of that clock. It can be ordered then, so it must not be signed again. `tollway pay`
signs for only 15 s, so its clock must be no more than 12 s slow.

If more of a sender's transfers expire at a gateway than are ordered, that gateway takes fewer from it for a few blocks,
and answers `sender_throttled` to the rest.

### Paying once without an order

If a card or a phone signs, or you need a lifetime of your own, keep the signed bytes. The same bytes are
ordered at most once, however often and wherever they are sent. So:

1. Sign, and **save the signed bytes** with your own record of the payment.
2. Deliver them. After a crash or `Unknown`, deliver the same bytes again, or `resolve` them, which finds out without
   sending.
3. Sign that payment anew only after `Expired` or `Refused`.

This works however old the payment is, since validators keep all history.

`tollway pay --save FILE` does it with a file: run the same command again, or `tollway resolve --dir devnet FILE`. Only
exit code 3 says that a saved payment was not made, and may be signed anew. After 0 or 3 you may move the file, and use
its name again.

**Before you move the file, end any run that you gave up on.** One that stalled before it began to save
[looks like the next payment](bugs/bug-stalled-pay-pays-twice.md). One that stalled later is harmless: it leaves
the new payment alone, and either sends nothing or saves its certificate beside it as `ID.json`.

Without `--save`, `pay` and `open` notice a run with the same key, payer, payee and amount that was interrupted or
exited with 4, however long ago:

| That run's payment | The same command, typed again |
|---|---|
| Was made, or still can be | Finishes it, says so, and makes no other. With `--json` the result has `"resumed": true` |
| Expired unpaid | Signs it anew |
| Was cancelled | Exits with 3. Only a freeze is signed anew |
| Was a freeze, an unfreeze, or a new key or controller, and was made | Signs it anew, unless f + 1 nodes show it still in force. For an account's own change, all the listed nodes will do. A new controller is set again only if a node shows another |
| Is still being made by that run | Sends nothing, and exits with 4 |

Once a run has exited with 0 or 3, or `resolve` has, the same command makes a new payment. To make equal payments at
once, give each its own `--save`. Unfinished payments are noted in `payments/unfinished` in the network's folder or,
without `--dir`, both in `$XDG_STATE_HOME/tollway/unfinished` (by default under `~/.local/state`) and beside genesis.json.
A run needs only one of the two, so whoever shares either shares the unfinished payments of a key. The current folder stands in
for one that cannot be written. If neither can be, the command pays nothing without `--save`.

If the network has been replaced by a new genesis, ask the old one before
signing anything again.

#### Two signers of one id

**A transfer's id is not a way to pay once.** Replicas must pay by order, or share the signed bytes.

Two transfers with one sender and id are never both paid if their expiries are within one longest lifetime, by default 60 s. The second ends
as `Duplicate`, from `deliver` and from `resolve`. It names the *holder*, whose
certificate the client has verified. If the holder has the terms that you meant, the payment is made. `tollway pay` and
`resolve` exit with 6, and save the holder beside the payment's file, for `verify`. One that differs only in its fee limit, or in naming the key, is
the same payment to them, and they exit with 0. If the holder is its
cancel, they exit with 3. A node's bare `duplicate` stops
nothing.

The other signer's transfer can be ordered until one longest lifetime after yours expires. So `deliver` and `resolve` say `Expired` only then:
by default, 90 s after signing. Allow for that in your timeout, as the default of 120 s does. It takes f + 1 validators of 0.3.0 or later.
These do not wait, since they can have no second signer:

- an order
- `tollway pay`, unless `--save` names a file that exists already
- in Rust, `Client::as_sole_signer()`, for ids that nobody else signs

If the expiries are further apart the id is free again, and **a replica that signs a minute later makes a second payment.**
