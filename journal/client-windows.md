# The Rust client: one queue, and a window for each gateway

**The problem.** Five known issues had two causes. One window for all gateways could be filled by silent nodes or by retries of unfunded fares. And a waiting transfer could be in any of five
collections, with a backoff of its own, so nothing kept a sender's debits in order. With a float of one block, the oldest waited until they expired while newer ones were paid.

## What carries the transfers

| Option | Verdict |
|---|---|
| A WebSocket to each gateway, with credits that the gateway grants | nginx passes no upgrade by default, so requests would have to stay as a second transport. Not built |
| One long request each way | nginx holds a request's body until it ends. Rejected on paper |
| **Today's requests. The first event of the answer is the acknowledgement** | Chosen. It passes both proxies, and needs nothing new of a node |

So a gateway still grants no credit, and a client finds a full network by being refused. Its certificates pay for resends, [as before](client-retries.md#how-a-backlog-drains).
A liar can acknowledge what it has not read, and so widen its own window. It still gets only its turn while others have room, and [loses that once it is late](lying-gateways.md).

## Order within a sender

| Option | Verdict |
|---|---|
| Hold a sender's transfers once one is refused | One false refusal would stop a service. Rejected on paper |
| New transfers queue behind the backlog | A light flow would wait behind a flood, which the gateways' fair queues prevent. Rejected on paper |
| **A transfer's turn goes to its sender's oldest that waits, and it takes that one's place** | Chosen. As many rows are sent as before, and a false refusal delays one row |

A debit that lacks funds takes no turn from a smaller one, since P6 is owed to whatever fits the reserve. So small debits can still starve a large one.
[An earlier try of this idea](bugs/bug-hot-sender-starved-under-overload.md) lowered a hot sender's share on full cores. That run has not been repeated.

One sender paid 8,000 debits a second for 60 s with a float of one block, and was refilled at that pace. Four validators, one run each on a crowded machine, the first with release programs and the second without:

| | p50, s | p99, s | Worst, s | The same commits in order, s | Expired |
|---|---|---|---|---|---|
| Before | 0.62 | 11.2 | 36.5 | 2.4 | 169 |
| After | 1.14 | 4.0 | 4.9 | 2.8 | 0 |

## What failed on the way

All of these are from the models in `crates/client/tests/scripted`.

| Version | Result |
|---|---|
| A window for each gateway, and hedged rows first | 20,000 fares took 26.5 s over a link that needs 18. Small requests overtook large ones, whose copies then took the link |
| Copies of unacknowledged rows go last | 23.5 s |
| **And a request may be overtaken by the median round trip** | Within the test's 23 s |
| A hedged row avoids every node that was late with it | Did not help behind two censors, where the worst wait stayed at 14.75 s, and cost an honest node with a long queue its share |
| **A hedged row forgets its refusals, and so goes to a trusted node** | Within the test's 12 s |
| Every request waits for a window | Passed the models. But among 100 validators an acknowledgement takes up to 250 ms, so on paper a new client at 90,000/s would wait a second for its windows to grow. A steady flow now passes them |

**Beside faulty gateways.** With two of seven dropping all, refusing all or paused, at 10,000/s and 20 ms apart, the p99 from the tenth second was 597, 602 and 607 ms. That is one run each, and the old client was not run.
On overloaded cores, where the load tool itself was late, it was 1,400, 1,276 and 1,740 ms. Three of seeds 1 to 4 catch the rewritten planted bug `newest-first`.

**Cost.** The engine is about 250 lines longer: `gateways.rs` stays, since the tests of lying gateways need its penalties. A new fare no longer passes a backlog of the same client that waits for the link,
unless one is a hot sender's and the other riders'. Near gateways are not preferred.

**Tests.** `senders.rs`, `outages.rs` and `uplink.rs` there, and `a_hot_senders_new_fares_do_not_pass_its_backlog_at_gateways_that_lag`.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Under overload

A gateway's queue is a few blocks deep, and shared by credential, address, connection and busy sender. It refuses
the rest as `overloaded`, and they wait in your client. Shares are for each gateway, so a client that knows only one
gets only a share of that one.

The clients send a new transfer at once, and send the refused again in order of expiry. So give a flow of transfers one
lifetime, long enough for the worst backlog, and it drains first in, first out. They keep busy senders and the rest
apart, so that a flood of one does not hold up the other, and put what has expired last.

They also keep each sender's transfers in order. While an older one waits for funds, or a busy sender's for room, it is sent in
place of a newer one. So a sender with a thin float is slowed, and its oldest debits do not expire. A smaller debit may
still pass a larger one that lacks funds, and gateways may reorder those under way by a few blocks.

- A capture or a tap costs its signer only the fee, so neither waits behind a payment that lacks funds. An empty card's tap holds up only that card's.
- A decline is always a node's word on that very transfer. So if the older one is declined again, the newer follows it once, except in a pipeline.
- A tap waits while the client has one of the same card pending that is 128 or more below it, unless that has been declined twice.

| If | The client |
|---|---|
| A node is full | Goes to others that have room, without waiting out the hint. It does so after a first `sender_throttled` or `id_pending` too |
| Most are full | Resends as fast as certificates arrive or, if none does, sends a small probe as often as the hints allow. New transfers gather for up to 20 ms and share a request |
| The link is slow | Gives each node a window: as many unanswered transfers as it answered in the last 2 s, and at first its part of 1,024. A steady flow with nothing before it waits for none. A silent node holds up only its own. Transfers that were refused for their own sake get a ninth of a full link. That suits links down to 0.1 Mbit/s |

In Rust, `Policy::capacity` bounds how many transfers wait. Beyond it `Intake::send` waits, and a transfer's timeout
begins only once there is room. For another transport or a simulation, `tollway_client::submitter` is the retry logic
with no I/O, and `AnswerChecker` verifies a node's answers.
