# Journal

One file for each decision: the problem, what was tried and measured, what was chosen, and the wrong
guesses. A figure here is of the code as it then was. [docs/](../docs) describes the code as it is.

[bugs/](bugs/README.md) has a file for each bug, [runs/](runs/README.md) the measurements and charts, and [trials/](trials) the patches that were tried and not kept.

| The ledger | |
|---|---|
| [slices-in-order.md](slices-in-order.md) | What a slice has certified holds, and counts at once |
| [deferred-execution.md](deferred-execution.md) | What ordering before executing buys, against k = 0 |
| [reserve.md](reserve.md) | Admission as one pure rule, derived afresh on every fork |
| [replay-protection.md](replay-protection.md) | Millions of live ids, in place of sequence numbers |
| [few-gateways.md](few-gateways.md) | Why single payments and a run's first second waited twice as long |
| [fares.md](fares.md) | Splits, holds, lost cards, cancels and offline taps: their encoding, their state, and what they cost |
| [mandates.md](mandates.md) | Charging a rider within a cap: all that a mandate meets, draws judged by payer, and what they cost |
| [state-tree.md](state-tree.md) | A copy-on-write tree, and what having no rollback code costs |
| [real-accounts.md](real-accounts.md) | What accounts cost that were opened and have tapped, and why snapshots are still whole |
| [adoption.md](adoption.md) | Taking a slow validator's execution off its vote: write sets, whom to trust, and when to rest |
| [throttle.md](throttle.md) | Five laws for shrinking blocks when execution lags |
| [calibrating-the-burn.md](calibrating-the-burn.md) | Turning microseconds into a fixed computation |

| Ordering and storage | |
|---|---|
| [peer-messages.md](peer-messages.md) | What each message from a peer can cost |
| [one-core.md](one-core.md) | The rules as pure machines, and a commit that is published once |
| [seams.md](seams.md) | Epochs by height, peers apart from validators, effects and weight, and what each still assumes |
| [epochs.md](epochs.md) | Changing a running network: a mark among the lanes' tips, and no new engine for new rules |
| [migrating.md](migrating.md) | Data from before 0.1.0 |
| [handovers.md](handovers.md) | Changing the validators by a leap in views, with no restart, and what retired keys can still do |
| [engine.md](engine.md) | Why Commonware's `simplex`, and why not its marshal |
| [data-path.md](data-path.md) | Lanes against coded blocks |
| [lanes.md](lanes.md) | Numbered logs and derived blocks, in place of a pool and a leader's discretion |
| [forwarding.md](forwarding.md) | Handing transfers to another lane, how that went wrong under overload, why liars could starve fares on full cores, and what forwarders are held to |
| [certificates-confirm.md](certificates-confirm.md) | Letting a request's own certificates stand in for the quorum's round |
| [slices.md](slices.md) | Committing each block in slices, so that a certificate comes before the block is whole |
| [slices-on.md](slices-on.md) | Making slices the default: what broke, reads that no longer wait, limits in views, and the upgrade |
| [open-blocks.md](open-blocks.md) | Power cuts, exports, choices, halts and look-ups while a block has only slices |
| [round-beside-the-batch.md](round-beside-the-batch.md) | Sending a transfer on before a quorum has shown that its gateway is fresh |
| [block-log.md](block-log.md) | Writing batches ahead of the vote, and finding an old transfer |
| [connections.md](connections.md) | Who dials, and how a dead connection is noticed |
| [stalling-leaders.md](stalling-leaders.md) | Shortening the views that follow a skipped one, which terms replaced |
| [leaders.md](leaders.md) | Long terms and one deadline, and how late an honest leader is when a third withhold their votes |
| [abstaining.md](abstaining.md) | Why a voter with a passing doubt waits, and does not decline |
| [attacks.md](attacks.md) | Giving each peer its own part of everything, and what attackers then found |
| [attacks-through-honest-nodes.md](attacks-through-honest-nodes.md) | Unsigned openings, late answers and long proofs, with figures before and after |
| [assumptions.md](assumptions.md) | What the node wrongly assumed of its libraries and its machine, and sockets of its own |
| [names.md](names.md) | Looking up names so that a slow resolver stops nothing |
| [log-and-signals.md](log-and-signals.md) | Dropping lines that nobody reads, and reloading a certificate |
| [two-clocks.md](two-clocks.md) | Why timers do not read the time of day |
| [blaming-leaders.md](blaming-leaders.md) | Keeping a leader while commits wait for a slow voter, and passing over bad ones sooner |
| [one-backoff.md](one-backoff.md) | Strikes alone set the leader's bound and the engine's timeouts |
| [repair.md](repair.md) | Asking for missing batches without adding to an overload |
| [claims.md](claims.md) | What frames cost a large committee, and what 1,000 validators need |
| [cutting-ahead.md](cutting-ahead.md) | Cutting batches before they are ready, and what liars can make of that |
| [vouching.md](vouching.md) | Verifying fewer signatures: two sound ways, why the chosen one is sound, and what junk still costs |
| [waste-budget.md](waste-budget.md) | One budget for each lane in place of five defences against junk, and why it carries over between blocks |
| [lanes-review.md](lanes-review.md) | Why tags, forks and derived blocks are safe, four faults that a review found, and what it left |
| [joint-lies.md](joint-lies.md) | Attacks that break no rule, and what each did to the node |
| [lanes-under-lies.md](lanes-under-lies.md) | Why honest lanes got half of each block beside liars that pay, and what can bound such liars |
| [proof-of-misbehaviour.md](proof-of-misbehaviour.md) | What a node keeps of a fork or of conflicting votes, and why so little |
| [gateway-crate.md](gateway-crate.md) | Why the gateway was first kept a module of the node |
| [eight-crates.md](eight-crates.md) | How the node is split into eight crates, and the edges that were cut |

| Recovery | |
|---|---|
| [how-far-a-folder-reaches.md](how-far-a-folder-reaches.md) | How far a folder reaches |
| [vote-fence.md](vote-fence.md) | Keeping a validator that lost its disk from voting twice, and what a model check of that found |
| [vote-journal.md](vote-journal.md) | Two prewritten files in place of a file for each view |
| [starved-machines.md](starved-machines.md) | Telling that a host takes a machine's time, so that it rests and stops leading, and blaming nobody while deaf |
| [vote-guard.md](vote-guard.md) | Holding back *finalize* by one message delay, so that no old disk signs twice |
| [restored-backups.md](restored-backups.md) | How a validator notices that its `data` was put back |
| [validators-keep-history.md](validators-keep-history.md) | Why history rests on no follower |
| [coded-history.md](coded-history.md) | Keeping old blocks as shares, and voting before they are back |
| [years.md](years.md) | Starts and memory that do not grow with history, and a quick return after a long absence |
| [deleting.md](deleting.md) | What lets a node or a backup delete a block or a share |
| [new-genesis.md](new-genesis.md) | How controllers, freezes, holds and mandates reach a new network |
| [status-and-doctor.md](status-and-doctor.md) | How a command finds out whether a node is well |
| [encrypted-backups.md](encrypted-backups.md) | What a backup's key hides, and why it is one secret |
| [backups.md](backups.md) | What a backup holds, and how a running node is restored |
| [seats.md](seats.md) | Keeping shares while the validators change |
| [remade-shares.md](remade-shares.md) | Having peers compute a lost share |
| [refused-handshakes.md](refused-handshakes.md) | Reporting a peer of another version, and not beginning a chain that it may hold |
| [second-chain.md](second-chain.md) | Keeping a ledger from starting again when too many disks are lost |
| [choosing-a-chain.md](choosing-a-chain.md) | Why naming a block cannot end a fork, and a leap in views can |
| [last-resort.md](last-resort.md) | A new genesis from one stopped node's disk |
| [fresh-reads.md](fresh-reads.md) | Refusing stale reads without trusting a clock |
| [lease.md](lease.md) | Refusing submissions while behind or cut off, and not while leaders stall |
| [snapshots.md](snapshots.md) | Which state to save, and whose to fetch |
| [one-fetcher.md](one-fetcher.md) | One window for all downloads, telling a full link from a slow peer, and keeping live batches |
| [fresh-states.md](fresh-states.md) | Serving settled states from memory, and choosing a snapshot by time |
| [gaps-in-history.md](gaps-in-history.md) | A follower that was away for longer than validators keep blocks |

| Clients | |
|---|---|
| [orders-for-real-money.md](orders-for-real-money.md) | Real money moves only by order |
| [whose-statement.md](whose-statement.md) | A statement is the word of the follower that its reader names |
| [counting-refusals.md](counting-refusals.md) | One tally judges a transfer's refusals |
| [backpressure-and-fairness.md](backpressure-and-fairness.md) | What a gateway takes in under overload, and from whom |
| [fair-queue.md](fair-queue.md) | One fair queue and a paced lane, so that a backlog drains in order and a light client hardly waits |
| [junk.md](junk.md) | Forgeries, senders that race many gateways, and block space for free |
| [expiry.md](expiry.md) | Who may say that a transfer has expired, and transfers timed to be spread for no fee |
| [lying-gateways.md](lying-gateways.md) | How a client tells that a gateway is late, what that costs the gateway, and how a first payment gets past 33 liars |
| [quickest-gateways.md](quickest-gateways.md) | How the Rust client finds its near gateways, and leaves those that delay it |
| [client-windows.md](client-windows.md) | The Rust client's one queue, a window for each gateway, and why requests and not a socket carry them |
| [client-retries.md](client-retries.md) | When to try another node, how a backlog drains, and what counts as a no |
| [oldest-first.md](oldest-first.md) | Where the oldest fares of a backlog wait under lies, and a trial that moves them sooner |
| [quick-client.md](quick-client.md) | What a transfer costs the client, and a bounded load for the highest rate |
| [follower-queue.md](follower-queue.md) | A follower queues what the validators are taking now, and what is left of the node's rules for a backlog |
| [measured-gateways.md](measured-gateways.md) | Giving a gateway what it is measured to deliver, and leaving one within a few slices |
| [closing-the-day.md](closing-the-day.md) | Old balances from saved sums, the report, postings, own feeds, references, and the index's size |
| [statements-and-feed.md](statements-and-feed.md) | A feed that cannot skip, and an index by account |
| [dashboard.md](dashboard.md) | Showing hot senders without tracking them |
| [replaced-keys.md](replaced-keys.md) | What a replaced key learns, and why the index of keys stays |
| [privacy.md](privacy.md) | Credentials, tokens and attested balances, and the indirect ways in which a gateway told of an account |
| [proxies.md](proxies.md) | Finding out what a proxy speaks, and how many requests it takes |
| [one-engine.md](one-engine.md) | One client for Rust, Python and TypeScript, and what Python's tests found in it |
| [unpaid-in-the-client.md](unpaid-in-the-client.md) | Every interface proves a transfer unpaid by the same code, and nodes are asked in two ways |
| [bulk-calls.md](bulk-calls.md) | Bulk calls, and a quick no |
| [gates.md](gates.md) | A call with a deadline, a quick no, and leaving a silent gateway |
| [outside-keys.md](outside-keys.md) | Signing through a callback or a command |
| [orders.md](orders.md) | Paying once across replicas, with no storage and any clocks |
| [ids-in-files.md](ids-in-files.md) | Which ids a file that pays may have, so that no spreadsheet makes one of another |
| [paying-twice.md](paying-twice.md) | Proving who holds an id, and noticing a command that is typed again |
| [files-that-people-write.md](files-that-people-write.md) | One reader for CSV files, and the rules that a new genesis keeps |
| [audits.md](audits.md) | Statements with balances, proofs of their lines, and finding an old payment by its id |
| [shares-by-name.md](shares-by-name.md) | Weights for credentials, and which older rules they could not replace |
| [false-negatives.md](false-negatives.md) | Saying "forged", "expired" or "refused" only on evidence that was checked |
| [read-path.md](read-path.md) | Reads as plain functions of a tip, and a name for each limit |
| [unreadable-is-not-pending.md](unreadable-is-not-pending.md) | Why a look-up in a gap or a damaged block is `not_ready` |

| Testing | |
|---|---|
| [refused-changes.md](refused-changes.md) | Changes after 0.2.0 that failed the tests, and what became of their fixes |
| [checker.md](checker.md) | Judging a recorded history by the promises alone |
| [outside-checks.md](outside-checks.md) | A checker that shares no code with the system, and its switches |
| [simulation.md](simulation.md) | The real node on simulated machines, one schedule of faults for each seed |
| [waiting.md](waiting.md) | A bound on commit gaps and waits under attack, and what it must assume |
| [changed-tests.md](changed-tests.md) | Every test that was deleted or made easier to pass, and whether it is back |
| [changed-tests-by-file.md](changed-tests-by-file.md) | That list, checked against the tests themselves |
| [mended-tests-and-leads.md](mended-tests-and-leads.md) | Tests that hid bugs, and reviewers' leads |
| [liars.md](liars.md) | Lying validators, and fuzzing |
| [load-tool.md](load-tool.md) | A load that stays out of its own figures |
| [test-schedule.md](test-schedule.md) | Running the steps of `scripts/test` side by side, without crowding the timed tests |
| [seed-13.md](seed-13.md) | Repeating an old failure on the code of its time |
| [libraries.md](libraries.md) | Which hand-written parts a library replaced, and which it did worse |
| [manual.md](manual.md) | Halving the manual by topics, true verdicts on the promises, and running its commands |

| Speed | |
|---|---|
| [sharing-the-cores.md](sharing-the-cores.md) | Keeping executors out of the votes' way, and what small jobs cost |
| [cost-of-a-transfer.md](cost-of-a-transfer.md) | Tiles in the state tree, pausing execution for a vote, and what did not make the runtime cheaper |
| [vouching-with-slices.md](vouching-with-slices.md) | Signatures without IFMA: the size of a check, slices that wait for vouches, and the floors |
| [flat-profile.md](flat-profile.md) | Why no small change makes a transfer cheaper, why the burn leaves legs out, and the load for comparisons |
| [memory-at-the-peak.md](memory-at-the-peak.md) | What a validator's 1.7 GB hold, and the half that holds nothing |
| [signature-rounds.md](signature-rounds.md) | Larger checks of signatures, why everyone verified too many, and rows that were verified only to be refused |
| [idle-cores.md](idle-cores.md) | Burning in the kernel's idle class, and fewer frames when blocks are nearly full |
| [smaller-transfers.md](smaller-transfers.md) | Why a transfer stays `Copy`, fewer copies of it, smaller live ids, and huge pages |
| [after-an-outage.md](after-an-outage.md) | Why a backlog kept itself alive |
| [starved-cores.md](starved-cores.md) | Why the rate fell after an outage on starved cores, and why P6 breaks there |
| [capacity-for-voters.md](capacity-for-voters.md) | Giving blocks only to validators that vote, and counting only what they admit |
| [time-to-commit.md](time-to-commit.md) | Syncs, writes and signatures between a block's time and its commit |
| [fewer-messages.md](fewer-messages.md) | What one view costs a validator, and sending certificates and words of saving to few |
| [path-of-a-view.md](path-of-a-view.md) | A close that costs no more than a slice, looking batches up before their cut, and why a proof keeps two syncs |
| [following.md](following.md) | Voting on a majority's work, so that a commit waits only for the slowest machine's signatures |
| [slowest-machine.md](slowest-machine.md) | What a payment still waits for the slowest machine to do, with a third down or lying |
| [two-cores.md](two-cores.md) | A machine that has lost most of its cores: why it held the chain for seconds, and the work that it is now spared |
| [sealed-votes.md](sealed-votes.md) | Taking the vote guard's delay off a commit |
| [lighter-mempool.md](lighter-mempool.md) | Taking the reserve and the cache misses off the mempool's one task |
| [before-the-cut.md](before-the-cut.md) | Cuts that a fare misses, and the burn beside the votes |
| [slices-speed.md](slices-speed.md) | Making slices quick among 100: the leader's policy, the first slice, busy lanes and the cores |
| [slicing-full-blocks.md](slicing-full-blocks.md) | Slices that stay fair in surges and floods, what voters excuse, and whole blocks in an overload |
