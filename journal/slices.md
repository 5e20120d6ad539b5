# Slices: a certificate before the block is whole

**Problem.** Among 100 validators at 90,000 transfers a second the p99 wait was about 610 ms, of which 500 were the wait for the next block. A gate needs under 200.

**Choice.** Commit each block in up to eight views, 62.5 ms apart. A *slice* is the first entries of the block, and an ordinary view of the engine finalizes it. The *close* makes the block whole.
Blocks still come every 500 ms with k = 3, and each has one root. This is protocol version 6. New networks [begin with it](slices-on.md).

## The options

| Way | Among four, p50 and p99 in ms | Verdict |
|---|---|---|
| Whole blocks | 327, 569 | |
| Blocks of 100 ms with k = 15 | 128, 253 and 123, 177 | Among 100 the budget fell to 1,024, a third of all transfers were forwarded, and the p99 was 528. Executing costs twice as much, and it needs a new genesis |
| Six slices | 113, 162 | |
| **Eight slices** | **104, 149** | **Built.** Budgets, reviews and execution stay at 500 ms |
| One round of votes | | It tolerates a fifth lying, not a third, and gains about 15 ms |
| Voting ahead of a notarization | | No gain alone, and it breaks the vote guard |

Those are a rough trial's figures, with 20 ms round trips, no burn, and the timers and load of one lane among 100. Among 100 that trial had a p50 of 198 and a p99 of 396 in calm.
With 33 killed it had a p99 of 4.5 s against 1.8, since it went on cutting three views a block. It had no [following](following.md).

## The design

A block is dated by its close. Slice j of the block of time T is due at T − (8 − j) × 62.5 ms. A leader that cuts no slices runs the protocol of version 5.

A slice has an ordinary header, with its block's height, parent, time and carried state, and all of the block's entries so far. [Two marks](../docs/wire.md#certificates) keep it from passing for a block.
Its certificate has the same bytes as any other, so clients of 0.3.0 verify it. No header names a slice as its parent, so a node that missed some fetches only the newest.

**Types.** `Block` is whole, and `Slice` is not. Both give their contents as a `Prefix`, and `Proposed` is either. `Finality::verify` refuses a slice, and only certificates use `verify_prefix`.
The tree keeps slices beside its blocks (`core/chain/slices.rs`), so `Chain::get` and `entries` never give one. The trial had one type with a flag, and three of its four bugs were code that took a slice for a block.

### A voter's rules

1. After a slice comes a later slice of the same block, or its close, with the same time and carried state. It is derived as that slice's entries and then the cut's.
2. Its reserve is its block's, less the slices before it. The limits on size are for the sum. Only a close records a change, and there are no slices if k = 0.
3. **A slice counts as saved, for the vote to finalize, only once its parent is committed by a finalization of its own that is on disk.**
4. A voter waits for a slice's own time, less the clocks' tolerance.

Rule 3 was not in the trial. Without it a slice's finalization can commit the block before, whose only proof is then a header that nothing else keeps. Snapshots, boundaries, handovers, shares and `Store::proved` would each have to allow for that.
With it, no proof of a block has a slice in it, and no slice is ever repeated. It was first a condition of the vote to notarize, which [cost a whole commit after each close](slices-speed.md#the-parents-proof-is-for-the-second-vote).

### Invariants

| | | Planted against it |
|---|---|---|
| 1 | A final slice begins every later final header of its height | `slice-redated`, `slice-rewritten`, `close-followed-on-any-parent`, `slice-debits-forgotten` |
| 2 | Any notarized slice can be closed by an empty cut | `slice-cannot-be-closed` |
| 3 | Only whole blocks are executed, enter the live ids or the headers, move the tip, or support an absence | `slice-taken-for-block` |
| 4 | Before a validator votes to finalize a slice, the slice, its batches and its parent's proof are on its own disk, or a majority has said that they are on theirs. A gateway has the slice and its proof on disk before a client hears of it | `slice-not-saved`, `slice-before-its-parents-proof`, `slice-published-unsynced` |
| 5 | A vote to finalize a slice of block n counts as a vote at height n or above in every answer about freshness, whether or not the slice was saved, and after a restart too | `sliced-height-forgotten` |

### Why that is safe, with votes that follow

The engine's finalized views form one chain of proposals, each of which names its parent's view. Take any notarized proposal, and its first honest voter to follow. That one heard a majority vote for the same block **on the same parent view**.
So at least ⌊(f + 1) / 2⌋ + 1 honest validators derived it from that very parent by rule 1. If nobody followed, f + 1 did. By induction, every later proposal of a height begins with a final slice's entries, and the next height follows only a close.
A position is a height and an index into those entries, so it never changes.

**Following needed one change.** A follower used to compare the header's `parent` with its proposal's. A close names the block before, and not the slice that it goes on from, so that check would pass for a block that drops a final slice.
The majority's votes are now counted by their parent's view. For whole blocks that is the same check.

The same honest validators have the parent's proof on disk, and as many have each final slice. That is the margin of lost disks that blocks have. Whoever sees a final slice can so fetch its parent's proof, and commits the parent by that.

After a restart a validator catches up to the last finalization that it may have voted in, and counts a final slice's height. An open vote for a slice that it lacks counts as one block higher, as for a block. That can be up to seven too high, which delays reads and is safe.
No slice counts as a committee's last block, since the old validators still have to close it.

Every transfer is charged against the base and all earlier debits, those of earlier slices included. What slices admit is also admitted when judged as one block, so an auditor needs no boundaries.
An absence needs a whole block that is later than the expiry, and a transfer in an open block expires no sooner than that block's time. A slice that is notarized and abandoned has given no certificate, and nothing has to be undone.

## A leader's policy

The table and the rule on equal parts are as first built, and [have been replaced](slices-speed.md). The leader went by the slowest of the leader's last three commits, and an open one counted by its age.

| A commit takes | Slices |
|---|---|
| Up to two spacings, 125 ms | Each is cut once it is due and the last is notarized: seven at 90 ms, five at 120 |
| Up to 250 ms | Each waits until the last is final, and has to be final before the close is due: two at 150 ms, one at 240 |
| Longer | None |

- A slice is cut only if it has work, so an idle chain has two views a second.
- None follows a block of seven eighths of the budget, or a term that failed. A leader that takes over from one whose term ran out goes on with the next slice.
- A slice takes no lane past its equal part, so a full block is as fair as before. An inherited block is closed with nothing added only if it is a batch's lifetime late.
  Sooner, the new leader would need two views for the work that it owes, and has one bound.
- A term of 1,000 views now lasts 62 s. So that a leader which cuts no slices cannot stay eight times as long, every term ends after 160 intervals, just after a commit and with no blame.
  We weighed complaining of a leader that could slice and does not. One token slice, or 60 ms of delay, would get a liar past any such test.

**Lanes** (`core/lanes/slicing.rs`). A cut is always near, so the usual rush of frames would never end: 12,000 frames a second at each of 100 validators, against 4,000. Frames go at fixed times instead, three to a slice among 100.
One is timed to reach the leader a tick before it cuts, by how late its slices arrive. Vouches take longer than a slice, so every validator verifies every signature. After two blocks with work and no slice, all of this goes back to the timing of whole blocks.

## What it meets

Tests are in `core/voter/tests/slices.rs` (*rules*), `rig/simulate/tests/slices.rs` (*slices*) and `rig/simulate/tests/open_blocks.rs` (*open*). [Open blocks](open-blocks.md) has the reasons for those rows.

| Feature | What must hold | State and test |
|---|---|---|
| Block tree | A final slice enters it though never derived, and a notarized one is no dead end | Done. *rules:* `a_final_slice_is_published_once…`, `a_notarized_slice_outlasts…` |
| Following | Both votes follow for slices, and only on the majority's parent | Done. *rules:* `a_close_is_followed_only…`. *slices:* `…beside_slow_voters` |
| Mandates, taps, holds, controls | What slices admit is valid as one block | Done. The ledger's `what_slices_admit…`. The drawn schedules in *slices* send every kind, draws included |
| A leader fails in mid-block | The next closes its slice, and is given until that slice's time | Done. *slices:* `a_dead_leaders_block…`, and the liar `postdate-slice`. The watchdog at first went by the block before, which reading found and no test did |
| A term runs out | No fare waits for a whole block | Done. *slices:* `no_fare_waits…`, `a_term_with_few_slices…` |
| Repeats | No slice is repeated | Done. *rules:* `a_slice_is_never_repeated` |
| Catching up | The top may be a slice, whose parent is committed by its own proof | Done. *slices:* `a_node_that_missed…`, and the drawn schedules |
| Restart | The recovered height of votes covers slices | Done. *slices:* `a_restarted_validator…`, twice. The first passed with its planted bug, since an open vote nearly always shows the height |
| Wipe, fence, guard, sealed votes | They count views, and are unchanged | The drawn schedules |
| Block log | A slice shares its block's batches, and gets no fingerprints | Done. The store's `a_slice_is_kept_beside…`. Each repeats the outline so far, which was not measured |
| Power loss | A final slice and its proof outlive it | Done. *slices:* `a_slice_outlives…`. *open:* `a_lone_node…`, `after_a_power_cut…` |
| `export-state` | The newest proved slice counts as the last block | Done. *open:* those in `exports.rs` |
| Choice of chain | None gives up a final slice | Done. *open:* `a_choice_that_gives_up…` |
| Halts | A slice that another chain does not begin with halts the node | Done, unless the node skips by a snapshot and every peer has pruned that block. *open:* `a_node_whose_slice…`, `two_chains_that_differ_only…` |
| Backups | A slice does not pass for its block | Done. The data folder's `a_slice_does_not_pass_for_its_block`, and real processes in `cli/tests/operating/open_block.rs` |
| Handovers, changes | The old validators close the last block | Done. *slices:* `…while_validators_come_and_go` |
| Headers, shares, statements, feed | Whole blocks only | By the types. *rules:* `a_peer_cannot_give…`. The liar `slice-as-block` |
| Mempool | A slice sends certificates once, and a debit counts once | Done. The checker, in every schedule |
| Look-ups, duplicates, `/v1/blocks/n`, `/v1/freshness` | They search the slice, or wait for the close | Done. *open:* `any_node_proves…`, `an_open_block_is_waited_for…` |
| Promises | None holds up a slice | Done. `no_slice_waits_after_a_block_that_had_none` |
| Slow views, full blocks | Slices stop | Done. *slices:* `slices_thin_out_within…`. Full blocks [have since got slices](slicing-full-blocks.md) |
| Junk | What a slice refuses takes no room in its block | Done. *slices:* `junk_takes_no_room…`, which [first failed](slices-on.md#junk) |
| Deadlines | A slice that is backed gets a block's patience. A leader that could slice and does not is evicted | A slice is due two spacings and the bound after its work: `while_blocks_have_room_a_slice_is_due…`. **A liar can still delay each slice by nearly that much** |
| Upgrade | A rolled network is raised, and then slices | Done. *slices:* `a_network_slices_once…`, and [from 0.3.0's programs](slices-on.md#from-030) |
| Limits in views | They cover an eighth of the time | [One was raised](slices-on.md#limits-that-count-views). `a_far_node_returns_while_every_block…` |
| Execution and adoption | The base is needed 440 ms sooner. Without it a leader only delays slices | **Unchanged** |
| Clients | They leave a slow gateway sooner than the 1.25 s of whole blocks | A lone payment is copied [by the measured waits](measured-gateways.md), and [a gate has a deadline](gates.md) |
| Status, proved balances, cancels, used holds and caps | None waits for the close | Done. *open:* `a_payments_status…`, `a_payment_that_waits…`. `every_gateway_declines_a_second_capture…` |
| A private network | A slice tells a stranger no more than a block does | Done. *open:* `a_private_node_shows…`, `a_lone_private_node…` |
| Followers | They certify, prove and catch up by slices | Done. *open:* every test has one. `a_far_node_returns_while_every_block…` |
| Checkers | None is relaxed | The checker of cuts follows each slice, by the parent views in honest votes. Runs end with a close |

Four drawn seeds in five have slices. Their liars rewrite a slice, change its time, withhold it, never close, date it far ahead, close early, and serve a slice as a block.
About 150 drawn schedules were run, with fares, slow voters and handovers. One failed, since the run ended before its last block was closed. Three attacks of `--waiting` passed too: with a third of 31 scattering and stalling, the p99 was 183 ms. The others were not run to their end. `tollway-rig faults` passed three seeds with real processes.

The planted bugs were tried as switches in one build, and not through `scripts/plant-bugs`. All were caught but `sliced-height-forgotten`. Its test passed with the bug until it judged the node's first answer, which is soon raised. It now fails with it. `postdate-slice` has not been run without its fix.

## Measured

### Among four

`tollway-rig bench --round-trip-ms 20 --accounts 100000 --rate 6000 --seconds 10`, with and without `--slices`, in turn. It is a `dev` build with the burn, and the validators and the load share four cores. Every audit was clean.

| | p50, ms | p99, ms | CPU a transfer, µs |
|---|---|---|---|
| Whole blocks | 322, 327, 325 | 565, 572, 569 | 65, 77, 71 |
| Slices | 103, 107, 105 | **142, 148, 146** | 100, 105, 106 |

So slices cost each validator about 0.2 cores here. Among seven at 2,000 a second, with two killed for 6 of 14 s, one run each gave a p99 of 720 and 465 ms, and a longest gap of 750 and 707.
An earlier release build at 10,000 a second had a p99 of 519 in its first second and about 166 afterwards. The promise about freshness held up the first slice after an idle block, and [is shorter now](certificates-confirm.md).
The timed frames, the tempo and the limit on terms were not measured alone. Nor were the peak rate among four, or the highest rate.

### Among 100

**Slices as built miss the goal by far, and do worse than the rough trial.** This is one run at 90,000 a second with the burn, with every step logged. Other tenants took 0.6 cores of the median machine, and 3.2 of the slowest tenth.
The trial's machines lost 0.1 to 0.3, so the two are not alike. The 643 ms of whole blocks are from a third set.

| | Whole blocks | The trial | As built |
|---|---|---|---|
| p50 and p99, ms | p99 643 | 198, 396 | **295, 543** |
| Views a block | 1 | | 3.8 |
| CPU a transfer, µs | 49 | | 58 |

The slowest 1% waited 68 ms for the next cut, 311 in cuts that they missed, and 208 for the certificate. By its place in the block, over 52 blocks and on the median machine:

| View | Since the last cut, ms | Cut to notarization | Cut to finalization |
|---|---|---|---|
| First slice | 128 | 66 | 128 |
| Second | 113 | 77 | 136 |
| Third, in 29 blocks | 81 | 92 | 144 |
| Close | **192**; 259 in the worst tenth, and at most 367 | 58 | 101 |

1. **The policy has a cliff just where this network sat.** The slowest of the leader's last three commits was 145 ms at the median, and over the 125 that count as quick 85% of the time. So slices did not overlap, and the last had to be final before the close.
   The longest gap is thus the leader's own doing. Our wrong guess was that a slice would commit in the 90 ms that a whole block does.
2. **A slice commits 30 to 40 ms later than a close.** Slices are voted on while the block before is being executed, and the close mostly after that. Async threads ran for 1.0 cores, twice as much as with whole blocks, and waited 1.6 s a second for a core.
3. **The first slice came 128 ms after the close,** and not 62. That is the price of rule 3.
4. **Every validator verifies every signature,** which took 1.0 cores. The reported budget fell from about 90,000 a block to 58,000, so slices may cost far more than 5% of the highest rate until blocks are full.
5. **The median machine has cast its first vote 31 ms after the cut reaches it.** The other 100 ms are three rounds of votes among busy machines, and the commit.

**With 33 killed there is no figure.** One more machine had started late, so 34 were out for 9 s. Afterwards the leader cut no slice in 36 blocks, at 400 ms a commit, as it should.
But nodes then asked for 4,000 repairs a second, where a run with whole blocks and no such backlog had 10 to 20. That was not traced.

## What is left

[Making them quick](slices-speed.md) and [turning them on](slices-on.md#what-is-left) each end with their own list.
