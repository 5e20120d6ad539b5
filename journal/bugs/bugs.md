# Bugs

What went wrong, and what found it.

- **A restarted node took its own last finalization for the top of the chain**, and reported itself
  caught up and voting until it overheard a later one. The fence collected its peers' tips and passed
  none on. Found by reading the start-up path.
- **A full disk ended a validator with a panic** whenever the first write to fail was the engine's vote
  journal. It now stops with the same message and exit code as for any other write. Found by the recovery
  test that limits the size of a running node's files.
- **Downloading a block could break the client's whole HTTP/2 connection.** Each entry went out as one
  frame, and an entry with every transfer left out as an empty one. After an outage, when clients had
  retried through several nodes, blocks had enough of those for the client's flood guard to trip. Found
  by the audit at the end of the recovery tests that stall the chain. It is also why `faults` seed 13 once failed
  ([seed-13.md](../seed-13.md)).
- **Under a heavy burn the chain ran into its hard bound on lag**, with gaps of 2 s between commits and
  every sender refused alike. A node supposed eight cores whatever it had, learned only from blocks of 512
  transfers or more, and never let a budget fall below 1,024. All three now follow from its threads and
  the burn, and batches are cut small enough to fill a small block. Found by the overload tests.
- **A clock that was set back left its node deaf** while it went on saying that it was voting. Two
  such nodes of four, one after the other, stopped the chain for 90 s. Found by `tollway-rig faults`,
  seeds 12 and 23, as starved senders and a network that did not converge.
- **One validator could hold up every transfer with tiny batches.** A report to the leader names the
  oldest 16,384 batches in the pool, and a lane could put twice that many there, each shown to too few to
  be ordered. Tiny batches also took all of a block's entries, since lanes took turns by transfers alone.
  Found by reading, then shown with `crumb-flood`: on 4 validators at 1,000 transfers a second, the median
  wait was 2,385 ms before the fix and 450 ms after (one run each, on a busy machine).
- **A missing batch could be slow to fetch for good.** A request was answered only by a peer that had all
  of it, and liars can see to it that only the leader does. Four peers that stalled also stopped a fetch
  for 4 s. Peers now give what they have, and those that stall are passed over. Found by reading. On one
  machine, with 10 liars of 31 and little traffic, the fix made no difference that could be measured.
- **A leader could drown other leaders' proposals** by sending hundreds that could not be expanded, each
  of which held one of 16 places for 40 ms. Found by reading.
- **Requests could cost far more than they were charged.** Each peer could park 64 of 8 MiB in memory,
  have a block read from disk 512 times over for an answer that was then refused as too long, or draw
  thousands of testimonies a second. Found by reading.
- **Junk could put its cost on the leader's clock.** One unknown sender in a batch had all its signatures
  checked again while the block was being proposed, and the keys of one sender's openings were checked on
  one core, signed or not. Found by reading.
- **A power cut could halt the chain for good.** A block that a descendant commits is noted as committed
  without a sync. If every validator lost that note, each had the block on disk and the finalization above
  it, but looked for ancestors only by height, among committed blocks. They are now found by hash too.
  Found by the simulation: seven of its first 2,500 seeds, from 286 on.
- **A transfer was called a `duplicate` of one that was only pending.** That is now `overloaded`. Found by
  `tollway-rig faults`, seeds 2, 3, 22, 101 and 102.
- **With k = 0, a node one block behind admitted transfers.** Found by `tollway-rig faults`, seed 52, and
  by the simulation, seed 2675.
- **One silent peer could make every fetch of a snapshot fail** where blocks were short. The node waited a
  second for that peer's offers, and by then the others had dropped the snapshots that they offered. Found
  by the simulation, seed 3203. That seed, 4486 and 5561 also showed a node that never caught up while a
  peer ignored its requests. They pass now that peers that stall are passed over as well.
- **f liars could keep honest leaders' blocks nearly empty** whenever the chain ran behind its schedule. A
  leader proposed as soon as a quorum had reported, and that quorum took in the liars, who said that they
  held nothing. It now waits up to 100 ms for the rest if the block would be less than half full. Found by
  the simulation, seed 8217: for 60 s no honest gateway got a payment certified within its client's 1.2 s.
- **A validator with a corrupted balance served a wrong state root for up to k blocks.** Executing a
  transfer from that balance hashed the damage into a new leaf, which then looked sound until a committed
  root said otherwise. A leaf is now checked against its hash before it is changed, so the node stops at
  the first use. Found by the checker on 16 machines at 90,000/s.
- **A validator resumed after a pause said that it was voting** while it was 60 blocks behind. It voted for
  nothing wrong. Found by timing recoveries on 100 validators, where the paused ones took 0.0 s.
- **After a long outage at peak, a backlog crowded out single fares** until they expired, which breaks P6.
  Among riders a full queue was a lottery. Found by the checker on 16 machines, twice.
  [backpressure-and-fairness.md](../backpressure-and-fairness.md) has the fix, and two faults in its first version.
- **That backlog could also keep itself alive.** Clients asked after what had expired, the searches took the
  cores, and so more expired. A client with no money could ask for the same searches. Found by profiling a
  long run that other work had overloaded by accident ([after-an-outage.md](../after-an-outage.md)).
- **A sudden flood filled the queue many times over**, since every gateway saw it empty at the same moment.
  Found by the one-box test of fair shares, on a busy machine.
- **A validator signed twice in a view after its journal lost its last file** while it was muted. That was
  within what the documents allow one of the f, but it could be seen, and now is
  ([the vote fence](../vote-fence.md)). Found by `tollway-rig faults`, seed 1.
- **`spendable` counted a transfer twice** for the moment between its block's commit and the gateway's
  striking it off, as ordered and as pending. The read now waits for that. Found by the first run of
  the verdict on it: 2 answers of 1,843 were too low.
- **Block space was free** to lying validators, and to a client that sent the same bytes to every gateway.
  Found by reading. [junk.md](../junk.md) has the figures.
- **A client with a little money could close a gateway to everyone.** It has transfers accepted while one
  more, elsewhere, moves the money to its next account. They then wait out their minute, counting against
  nobody, and 524,288 of them fill the gateway. Now only an eighth of that may wait. Found by reading.
- **A censored transfer could wait 16 blocks, not one.** If a leader left out a whole batch, its gateway cut
  the same bytes again, and peers ignored them as lately ordered. Found by reading.
- **A client with no money could slow execution.** Each download of the state hashed all of it, and each page
  of the feed was written, on the cores that execute, as many at once as were asked for. They now take turns
  on a quarter of those cores. Found by reading.
- **After an outage, one liar could keep a transfer out for 10 s.** Both clients doubted a transfer's first four
  hints to retry and then followed them for up to 10 s, and any outage uses up four. No hint is now followed for
  longer than an honest node would ask. Found by reading, after `tollway-rig faults` failed on 100
  validators, seed 9950. We took it for the cause, but the run failed as badly once it was fixed.
- **Retries that a liar accepted and dropped were rescued one request at a time,** since only a transfer on its first
  trip showed that a request had been overtaken, and after an outage there may be none. Now any transfer does that
  has no other copy at large. With that the stragglers of seed 9950 were gone. `a_retry_that_a_liar_drops…` tests it.
- **The recording could call a transfer starved that it had never sent,** if it was stopped between noting and sending.
  Found in seeds 9950 and 9970, each of which lost exactly its last tick.
- **After an outage, a client's oldest transfers were the likeliest to expire.** Found by fault seed 9966, which broke P6 by
  four fares. [client-retries.md](../client-retries.md#earlier-who-gets-a-place-after-an-outage) has the cure.
- **The Rust client would have panicked at its first refusal for overload if blocks were over 10 s apart,** on a clamp whose bounds
  crossed. Found by reading.
- **The example `top_ups.py` crashed on its second run,** since it asked its treasury for more than was left. It now
  takes what there is, and stops when that is spent. Found by running it twice.
- **The test `a_flooding_service_does_not_crowd_riders_out` could fail on a crowded machine.** It wanted the riders'
  median wait under half the service's, usually 1.2 s against 3.2 s, and a stall adds the same to both. It failed in 3 of 16
  runs beside other work, on the gateway both before and after 4096d5f. In one, a block took over 2 s to execute, and
  the waits were 3.7 s and 6.6 s. The test was wrong, so it and its twin now count a wait in the transfers certified during
  it, with the same load and factor. On 32 cores with a load average over 100, the modest side waited 0.25 to 0.29 as long as
  the flood in 6 runs, and 0.27 to 0.38 in 4 with everything stopped for 3 s. With no places owed in a full queue it waited
  0.87 to 1.00 as long, and all 4 runs failed.
- **A gateway refused transfers that fitted, as each block committed.** Until the block was delivered, its transfers counted
  against their senders both in the tip's reserve and as pending. A row that fails for its reserve in that moment now waits
  for the delivery and is judged again, and no other row waits. Found by reading, then shown by holding delivery back in
  simulated time. The opposite moment, when a block is delivered before the tip moves, is left as it was: by reading, the
  gateway can then accept too much, and the leader leaves it out, as when a sender uses two gateways.
- **The load tool started a long run seconds late, and charged the wait to the network.** It fixed time zero, and only then
  wrote a blank fate for each row: 3.9 GB for 30 minutes at 90,000/s. That was under 1% of the rows, so the p99 of its
  own lateness hid it. Found by a gap of 4.8 s at the start of T11. Starting that run again on one box, the tool was 9.6 s late
  before the fix and 2 ms after (one run each). The report now gives its worst lateness too. The fix has no test, as one
  would have to assert a speed.
- **No bug: the test `correcting_a_clock_that_ran_ahead` was once still running after 120 s,** against its usual 65 s. The times
  of its files showed that it had waited 67 s for `tollway` to be built, and was stopped 49 s into its 60 s of faults,
  with the chain moving.
- **One stalling leader could cost distant honest ones their turns.** Up to 8 views were hurried after a skip, which among 4
  validators is every honest leader's, twice over. Found by reading. Simulated with delays of 130 to 260 ms each way, the worst
  gap was 6 views and 5.4 s, against 1 view and 1.9 s without haste. Now no more are hurried than f liars could stall in a row.
  From 7 validators up, a leader that needs over 320 ms can still lose the turn that follows a staller's.
- **On a slow network, blocks were empty.** A late leader waits 100 ms for holdings, and with longer delays had only the
  reports from its last turn, a whole round of leaders earlier. Simulated with 10 validators and delays of up to 250 ms, five
  blocks in a row were empty while payments waited. A validator that has held a batch for a whole interval now reports to the next
  leader as well. Over 24 seeds the most was then two in a row, in 3 of them. Doing so only in views entered late, as we first
  did, left gaps when delays varied. Found while reviewing haste, by a run that failed for another reason: at 160 to 320 ms each way no
  payment is certified within the 1.2 s that the simulation's closing check allows, so that check cannot judge such a network.
- **A low estimate of the pace of signature checks could stick.** Only checks of 512 or more counted, and a small budget makes
  small checks. Now one of any size counts if it is over twice as fast as the estimate. Transfers of unknown senders, which are
  not checked, also counted, so a liar could raise the estimate. Both were found by reading.
- **A voter that had asked for a late proposal or batch no longer took it when it came.** It waited out the round trip of its
  request instead, and on a slow network gave up on the view. Found by `a_stalling_leader_costs_distant_honest_ones_no_turn`,
  when the fix for empty blocks changed its dice. At 130 to 260 ms each way, a proposal was refused in 8 of 24 seeds before,
  and in 3 of 48 after. Each of those 3 still cost an honest leader a turn, and we did not find why the voter lacked a part.
- **A transfer that was in the ledger could be reported `unknown`,** for a moment as the first block after an outage committed.
  The live ids take a block before the tip does. They forget an id 2 s after it expires, which is slack enough unless one block
  moves the time further than that. A node now refuses the question if they have forgotten a time that its tip has not reached.
  Found by the checker, in one of 6,071 answers, when seed 9966 was repeated after its first fix.
- **`tollway-rig node` panicked on a full disk,** and so hid the disk's error. Found on separate machines, and repeated by filling
  a small `tmpfs`. There were two causes:
  - The inboxes that it puts in front of the node could not be read again after their end, and a node that stops while it gathers
    batches does that. With 2 s blocks, so that it gathers for longer, 3 of 22 stops panicked without the fix and 0 of 16 with it. With
    500 ms blocks none of 11 did. A unit test shows it every time.
  - It panicked if it could not write its own log of votes, which happened in 5 of 5 starts on a disk that was still full.
- **Leaders named batches that voters had dropped.** This is why `a_stalling_leader_costs_distant_honest_ones_no_turn` held only for some
  seeds (it failed in 10 of 144). A node judges a batch only if it arrived before the block's time, so nodes judged at different blocks, and a hot
  sender's batch could be spoiled on some and payable on others. Those that spoiled it went on reporting it, and dropped it three blocks
  later. At 130 to 260 ms each way a fetch does not fit in a view, so the view failed, or the next leader lacked its parent. A spoiled batch is
  now not reported, and is kept as long as any other. The test is unchanged but for running eight seeds. It passes on seeds 0 to 299, and
  fails on eight of eight if eight views may be hurried.
- **The test `blocks_do_not_stay_empty_when_reports_reach_their_leaders_late` was wrong,** and failed in 5 of 48 seeds. Its delays let a message
  overtake an earlier one by up to 250 ms, which a connection cannot do. A validator's later reports name only what is new, so, by reading, one that comes
  first replaces the fallback report with almost nothing. We first blamed the node for sending the fallback a block too late, but always sending it still
  failed 5 of 300, and was not kept. With the same delays kept in order, the node passes seeds 0 to 199. That form fails in only 3 of 24 seeds with
  no fallback at all, so the test now also delays every message by the full 250 ms. That passed 100 seeds of 100, and fails without the fallback.
