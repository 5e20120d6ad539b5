# Journal

One file for each decision: the problem, what was tried and measured, what was chosen, and the wrong
guesses. A figure here is of the code as it then was. [docs/](../docs) describes the code as it is.

| The ledger | |
|---|---|
| [deferred-execution.md](deferred-execution.md) | What ordering before executing buys, against k = 0 |
| [reserve.md](reserve.md) | Admission as one pure rule, derived afresh on every fork |
| [replay-protection.md](replay-protection.md) | Millions of live ids, in place of sequence numbers |
| [state-tree.md](state-tree.md) | A copy-on-write tree, and what having no rollback code costs |
| [throttle.md](throttle.md) | Five laws for shrinking blocks when execution lags |
| [calibrating-the-burn.md](calibrating-the-burn.md) | Turning microseconds into a fixed computation |

| Ordering and storage | |
|---|---|
| [one-core.md](one-core.md) | The rules as pure machines, and a commit that is published once |
| [engine.md](engine.md) | Why Commonware's `simplex`, and why not its marshal |
| [data-path.md](data-path.md) | Lanes against coded blocks |
| [lanes.md](lanes.md) | Numbered logs and derived blocks, in place of a pool and a leader's discretion |
| [forwarding.md](forwarding.md) | Handing transfers to another lane, how that went wrong under overload, why liars could starve fares on full cores, and what forwarders are held to |
| [block-log.md](block-log.md) | Writing batches ahead of the vote, and finding an old transfer |
| [connections.md](connections.md) | Who dials, and how a dead connection is noticed |
| [stalling-leaders.md](stalling-leaders.md) | Shortening the views that follow a skipped one, which terms replaced |
| [leaders.md](leaders.md) | Long terms and one deadline, and how late an honest leader is when a third withhold their votes |
| [attacks.md](attacks.md) | Giving each peer its own part of everything, and what attackers then found |
| [attacks-through-honest-nodes.md](attacks-through-honest-nodes.md) | Unsigned openings, late answers and long proofs, with figures before and after |
| [two-clocks.md](two-clocks.md) | Why timers do not read the time of day |

| Recovery | |
|---|---|
| [vote-fence.md](vote-fence.md) | Keeping a validator that lost its disk from voting twice, and what a model check of that found |
| [second-chain.md](second-chain.md) | Keeping a ledger from starting again when too many disks are lost |
| [choosing-a-chain.md](choosing-a-chain.md) | Why naming a block cannot end a fork, and a leap in views can |
| [last-resort.md](last-resort.md) | A new genesis from one stopped node's disk |
| [fresh-reads.md](fresh-reads.md) | Refusing stale reads without trusting a clock |
| [lease.md](lease.md) | Refusing submissions while behind or cut off, and not while leaders stall |
| [snapshots.md](snapshots.md) | Which state to save, and whose to fetch |

| Clients | |
|---|---|
| [backpressure-and-fairness.md](backpressure-and-fairness.md) | What a gateway takes in under overload, and from whom |
| [fair-queue.md](fair-queue.md) | One fair queue and a paced lane, so that a backlog drains in order and a light client hardly waits |
| [junk.md](junk.md) | Forgeries, senders that race many gateways, and block space for free |
| [waste-budget.md](waste-budget.md) | One budget for each lane in place of five defences against junk, and why it carries over between blocks |
| [expiry.md](expiry.md) | Who may say that a transfer has expired, and transfers timed to be spread for no fee |
| [lying-gateways.md](lying-gateways.md) | How a client tells that a gateway is late, what that costs the gateway, and how a first payment gets past 33 liars |
| [client-retries.md](client-retries.md) | When to try another node, how a backlog drains, and what counts as a no |
| [gaps-in-history.md](gaps-in-history.md) | A follower that was away for longer than validators keep blocks |
| [statements-and-feed.md](statements-and-feed.md) | A feed that cannot skip, and an index by account |
| [dashboard.md](dashboard.md) | Showing hot senders without tracking them |

| Testing | |
|---|---|
| [checker.md](checker.md) | Judging a recorded history by the promises alone |
| [simulation.md](simulation.md) | The real node on simulated machines, one schedule of faults for each seed |
| [waiting.md](waiting.md) | A bound on commit gaps and waits under attack, and what it must assume |
| [changed-tests.md](changed-tests.md) | Every test that was deleted or made easier to pass, and whether it is back |
| [liars.md](liars.md) | Lying validators, and fuzzing |
| [load-tool.md](load-tool.md) | A load that stays out of its own figures |
| [seed-13.md](seed-13.md) | Repeating an old failure on the code of its time |
| [false-negatives.md](false-negatives.md) | Saying "forged", "expired" or "refused" only on evidence that was checked |
| [libraries.md](libraries.md) | Which hand-written parts a library replaced, and which it did worse |
| [read-path.md](read-path.md) | Reads as plain functions of a tip, and a name for each limit |
| [bugs.md](bugs.md) | What went wrong, and what found it |

| Speed | |
|---|---|
| [baseline.md](baseline.md) | The first version's figures, and its commit |
| [one-box.md](one-box.md) | Where a validator's CPU goes, on one machine |
| [sharing-the-cores.md](sharing-the-cores.md) | Keeping executors out of the votes' way, and what small jobs cost |
| [after-an-outage.md](after-an-outage.md) | Why a backlog kept itself alive |
| [starved-cores.md](starved-cores.md) | Why the rate fell after an outage on starved cores, and why P6 breaks there |
| [hundred-validators.md](hundred-validators.md) | The full network on separate machines |
| [joint-lies.md](joint-lies.md) | Attacks that break no rule, and what each did to the node |
| [proof-of-misbehaviour.md](proof-of-misbehaviour.md) | What a node keeps of a fork or of conflicting votes, and why so little |
| [lanes-review.md](lanes-review.md) | Why tags, forks and derived blocks are safe, four faults that a review found, and what it left |
| [unreadable-is-not-pending.md](unreadable-is-not-pending.md) | Why a look-up in a gap or a damaged block is `not_ready` |
