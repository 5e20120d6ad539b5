# Refusing submissions while behind or cut off

## The problem

A gateway took submissions while its last block was under 5.5 s old by its own wall clock. That says nothing of
a quorum, and it was wrong both ways. On real nodes (`crates/rig/tests/refusal.rs`):

- A follower restarted from its snapshot, called itself current, and admitted at block 23 with block 32 on its disk.
- A deaf node admitted until the 5.5 s were up. One that heard blocks but was not heard had no reason ever to stop.
- With every leader stalling and every node in touch, every gateway refused.

The same nodes answered 404 for certified blocks, and `pending` for their certificates. The checker passed it all.
It held admissions only against a node's own status, only for validators, and was never told of a cut.

## Options

| Evidence of being in touch | Why not |
|---|---|
| A recent block, with a shorter limit | A stalling leader makes every gateway refuse. An unheard node still sees blocks |
| Recent messages from a quorum | One direction only, and a paused node finds old messages in its sockets |
| Our own signature in a certificate | We add it ourselves, heard or not. Followers have none |
| Our own batches being ordered | Needs traffic and honest leaders |
| A read's round for each submission | A round trip on every payment, and a second to be refused |
| Asking a sample of validators | Cannot tell q reachable from q - 1 |
| **Asking every validator, three times a term** | Chosen. [recovery.md](../docs/design/vote-safety.md#fresh-reads) has the rule |

Only the last was built. The others fail on paper.

**Committed heights, not votes.** My first plan was to reuse the question that reads ask. But a validator notes a
height as soon as a block is notarized, so leaders that get k + 1 blocks notarized and none finalized would put every
node "behind" at once. The price is that a block which at most f honest validators have committed does not count.

**Short responses go ahead of bulk data.** Responses shared a queue with batches, where a full link would have looked
like a cut. This is by reasoning: it was not measured.

**Denials use the read's round, not the lease.** A lease may be a term old, and "no such block" has to be exact. That
also replaced the 100 ms for which a node used to wait for the next block.

## Cost

Two messages of under 20 bytes for each peer and round, which is once a block by default. On 25 idle validators in the
`dev` profile, on a busy machine, a validator's CPU went from 41 and 37 ms a second to 46 and 45. That is about 0.3 ms a
second for each peer: by extrapolation 3% of a core at 100 validators, and 30% at 1,000. Like the votes, it grows in
proportion to the validators. Asking only the quorum that answered last would save a third, and liars could undo that.

## One question for both

Reads and the lease each had a request, a polling loop and a type. They now share one of each. An answer gives the
voted and the committed height, 8 bytes more, and every round feeds both. A node that serves reads three times a
term sends nothing extra for its lease. This is by construction: the saving was not measured.

The two *rules* cannot be one, so an idle validator's cost is as it was:

- A read cannot use the lease's answers. They may be a term old, and only a clock could say how many blocks that is.
- A submission cannot use a read's rule, for the reasons in the table and under "Committed heights, not votes".
- Renewing only while submissions arrive would save the idle cost, but the first payment after a quiet term would be
  refused or would wait a round trip, and `/v1/ready` would have nothing to go by.

## What changed besides

The old rule also turned away the clients of a node whose clock was over 5.5 s ahead. The lease knows nothing of
clocks, so such a node now passes `/v1/ready`.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Refusing submissions

A submission waits for such a round too, which costs it a round trip to a quorum. It is admitted only if the node has
executed block H - k, or H - 1 if k = 0, for which it waits up to an interval. Since H counts votes, submissions are
refused while over k blocks have votes to finalize and no commit.

A node also keeps a *lease*, so that it can refuse at once when it is cut off or far behind. A *period* is k block
intervals, and at least one second. Three times a period, and with each round for a read, the node asks every validator
for its highest committed block. An answer counts for one period from when the question left, by the monotonic clock.
The node holds the lease while q answers count, its own included if it is a validator that has joined.

Let C be the lowest height that q of those answers do not exceed, or the top of the node's own disk if that is higher.

| The node | A submission gets |
|---|---|
| Has no lease, or its chain is more than k below C | `not_ready`, and `/v1/ready` fails |
| Has the blocks, but has executed none within k of C | `overloaded` |

- An answer needs both directions, so a node that hears but is not heard loses its lease. If round trips take over two
  thirds of a period, it loses it some of the time.
- The honest validators are a quorum, so liars can neither take a lease away nor raise C above every honest answer. They
  cannot give one either, since f + 1 of the q answers are honest.
- The lease needs no commit, so gateways go on admitting while leaders stall, until their queues are full.
- With k = 0, a node is behind its own disk while it syncs a commit. A submission then waits for that block, up to an
  interval. Forwarded transfers do not wait, since nobody is told that they were taken.
- Each answer also says whether the validator is voting, for `tollway_validators_voting`, and how many strikes it
  has, for the leader's bound.
- Every second, a node also asks each validator which others answer it. `tollway_validators_voting` leaves out one end of
  each broken link. A link between two validators of 0.2.0 is not seen.
