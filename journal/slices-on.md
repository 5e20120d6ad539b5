# Turning slices on

**Problem.** [Slices](slices.md) ran only in the rig, so every other test had whole blocks. With protocol version 6 as the default, 21 of 2,054 tests failed. The groups `timed` and `large` were not in that run.
Python's, TypeScript's, the dashboard's and the API's tests passed as they were. No failure was a loss or a wrong position.

## What the failures showed

| Test | Cause | Remedy |
|---|---|---|
| A follower finds expired payments | `/v1/transfers` said `unknown` of a payment whose certificate the caller held | **Product.** It looks in the final slice |
| A second capture, and `mandate --show` | Gateways judged by the last whole block, so a used hold or cap seemed free until the close | **Product.** Transfers with terms are also judged by the reserve after the slice |
| An export after the log is cut | `committed_height` left out a slice that only `data/open` proved. The export did say that it fell short | **Product** |
| A far validator returns | See below | **Product** |
| Two exports, and two tests of following | They cut a *block* from the disk, and a slice still had the payment | They run with whole blocks and with slices |
| A statement's periods | Five payments now shared blocks, and so times | It waits for each block's close |
| A stale node's old certificate | It silenced all answers of two peers, and passed only if a fetch asked the third first | It silences only answers about progress |
| A follower that lost its blocks | It failed only in a later run. It rightly halted for the slice in `data/open`, sometimes before it had answered | The test removes that too |
| A test of liars, in the group `timed` | The recorded ledger ended before the open block whose slice had settled a balance | The record goes on to that block |
| Each invalid block is refused for its own reason | It pauses honest leaders, so the liars took over open blocks, and a false root was refused for differing from the slices'. We first took those pauses for a frozen leader | It runs with whole blocks, and with slices by their reasons |
| A stranded follower's last payment | In a later run its validators were killed while that block was open | It waits for the close. `open_block.rs` has the other case |
| Eight of leaders | The rig's timed liars and its check of terms knew only whole blocks | Changed with [the deadlines](../docs/design/leaders.md) |

**A far node never got level.** With blocks of 100 ms and a round trip of 500, it stayed 6 or 7 blocks behind after a restart, where it had been 2 or 3. A node gets level by deriving: each commit lets it derive the next block with no round trip.
But it passed over slices while it was behind, and a close cannot be derived until its slice is known to be final. It now takes a final slice that it has derived itself.
Two changes went in with that and were not measured alone: it keeps 128 past cuts and not 16, and it takes a slice's parent from what it has prefetched.

## Nothing that a client waits for needs the close

| Answer | Before | Now |
|---|---|---|
| A proved balance | Only a whole block carried a fresh root | A slice does too. It is given unasked, since clients of 0.3.0 verify it as they do a certificate |
| `/v1/freshness?slices=true`, with one validator silent | The survey listened for a lower bound until the block was whole | It stops at a final slice |
| A rare read or decline | Its round of questions began 1 ms a validator after the last round | It may begin one such gap early. The average rate is unchanged. Not measured among 100 |
| A payment that a cancel overtakes | Its request heard `duplicate` at the close | From the slice |

`spendable` still goes by whole blocks, since A6 names a block's reserve. So do an absence, `/v1/blocks/n`, the feed, and the first payment by a key that has replaced another.
A plain transfer from a card that another gateway has just emptied is accepted, and declined only after the close. Judging every transfer twice would cost the main path, and was not tried.

## Junk

A block of 1,024 was offered 850 fares and one lane of junk, in the simulation. Whole blocks carried all 850. Blocks with slices carried 765, so a backlog grew, and they never counted as full.
A cut counted all that earlier slices had *named*, and only a block without slices lengthened its cut. What earlier slices refused now takes no room, up to the same half of a block, and the backlog is gone.

## A vote that came twice

With slices the simulations cost several times as much. A profile of one among 31 had 30% of its time in `Finalize::eq`. Each vote to finalize arrives sealed and then in the open, and the engine compared the two by decoding both signatures, with a subgroup check each.
Real nodes did the same, in the one task that also counts the next view's votes: 16% of the CPU of 25 validators on one machine. `RepeatedVotes` now drops the copy.
One simulation among 13 went from 29.6 to 24.8 CPU seconds, with the same waits. Our wrong guess had been that pairings dominated. They are 16% among 31, and 31% among four.
A cache shared by the simulated nodes would not save them, since each node adds up a certificate of its own.

The 21 attacks among 31 or more still take over an hour of CPU, so the longest, `bury`, has a step of its own in `scripts/test`.
The other 20 passed with slices in one run, with a longest wait of 3.65 s against their bound of 5. `bury` was stopped after 8 CPU minutes.

## Limits that count views

| Limit | With slices | Verdict |
|---|---|---|
| `CUT_VIEWS_AWAY_MAX`, 16 | 1 s | Past cuts are kept eight times as long. Those ahead are not, since liars could fill them |
| `VOTE_VIEWS_AWAY_MAX`, 4 | 250 ms | Kept. A validator's view jumps with each certificate, and no view passes without it when its vote is needed |
| `VIEWS_RETAINED`, 8 | 0.5 s | Kept. A second vote that comes later leaves no proof, and changes nothing |
| `ENGINE_MAILBOX`, 8 | An eighth of the time | Kept. It makes a slow disk skip old views, which is now needed sooner |
| `PREFETCHED_MAX`, 128 | 16 blocks | Kept. Beyond it a node fetches headers in bulk |
| Views between committees, 2^29, and choices, 2^40 | | Kept. The first is counted from the last view, and the second lasts 2,000 years |

Those verdicts are reasoned. `a_far_node_returns_while_every_block_has_all_its_slices` tries them at a round trip of 800 ms. It passes with 16 past cuts too, so nothing shows that 128 are needed.

**Disk.** Among four at 1,000 transfers a second, the vote journal stayed at 143,360 bytes. The block log grew by 129 bytes a transfer before the raise and 209 after it, which is about 40 kB more a block, on a follower too.
Among 100 at the peak, the repeated outlines should add about 8% (reasoned). Shares hold no slice, so T18 changes only by the smaller batches, at 40 bytes an entry. That was not measured.

## From 0.3.0

Four validators and a follower of 0.3.0 took 1,000 transfers a second from 0.3.0's load tool. Each node was replaced in turn by a `dev` build, and the network was then raised from version 4 to 6.
All 88,478 transfers were certified, none expired, the longest wait was 898 ms, and 0.3.0's audit was clean. The p99 of a second went from about 520 ms to about 90, with no delay between the nodes and no burn.
A second run with later code, on a busy machine, also certified them all, with a longest wait of 1,037 ms. 0.3.0's `pay`, `verify`, `resolve`, `balance`, `statement`, `export` and `freeze`, and its Python client, then worked while blocks had slices.
Its TypeScript client was not tried.

## A private node that is alone

It has no state until it has met a quorum, so it can check no key, and it used to refuse every look-up. That broke A19, with or without slices.
It now proves rows whose very bytes it has stored. Searching by id would let the time tell whether a guessed id was paid, so an answer with any other row always takes 2 s.

## What is left

- Other tests may still take a certificate for a whole block. Three did so only now and then, and were found one run after another.
- The planted bugs that are caught by drawn seeds were chosen when those seeds had whole blocks. `scripts/plant-bugs` has not been run since.
- The 52 written plans keep the versions at which they once failed, 2 and 4. None is also run with slices.
- A follower keeps every slice's outline for good. The log could drop them once the block is whole, or a slice could store only its new entries.
- `docs/dashboard.png` shows the page before slices.
