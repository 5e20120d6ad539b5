# Mandates and draws

**The problem.** Every debit needed the card's own Ed25519 signature. A bank card cannot give one, so an operator would have had to hold every rider's key, and
caps existed only in the operator's program. That showed when a day of 2,000 cards was run as an operator would run it.

Protocol version 5 has three more actions: `mandate`, `draw`, and an opening with a mandate, since the bytes of `open` cannot grow.

## All that a mandate meets

Tests with no path are in `crates/ledger/tests/ledger/mandates.rs`. *The model* is the rig's, which shares no code with the ledger. It judges every row that
is about admission, on seeded transfers that are made to collide.

| It meets | What holds | Test |
|---|---|---|
| The fee | The payee signs and pays it | `a_rider_with_250_can_pay_250_…` |
| The base | A grant and a higher cap count k blocks later. A draw counts once as it passes into the base | `a_grant_and_a_higher_cap_…`, `draws_count_against_the_cap_once_…` |
| A revocation, a lower cap, a freeze | They count from the next block | `what_takes_away_counts_from_the_next_block` |
| A payee who would take a revocation's fee | The payer's own revocation is judged before the draws | `no_draw_takes_the_fee_…` |
| A new grant | It keeps what was used, after a revocation or a new key too | `no_grant_resets_what_was_used` |
| A period's end | It counts by the base's time. Draws count in their own block's period | `a_new_period_counts_from_the_base_…`, `periods_begin_with_the_first_grant_…` |
| Payments, holds and taps | One reserve: the payer's own transfers, then draws, then taps | `payments_and_holds_then_draws_then_taps_…` |
| A drawn hold | Its rest returns only to its own period. It outlasts its mandate | `what_a_drawn_hold_leaves_…`, `a_drawn_hold_returns_nothing_…`, `a_drawn_hold_can_be_captured_…` |
| The 16 holds | A payee draws at most 4 | `one_payee_cannot_take_all_…` |
| Cancels, and copies in several lanes | A draw has its payee's id, so the duplicate rule decides | `a_draw_and_its_cancel_…` |
| A replaced key | It ends what the account signed, in the same block too. A controller's mandates stay | `a_replaced_key_ends_its_own_…`, `a_controllers_mandate_that_the_key_has_raised_…` |
| A controller | It prevails within a block. A pending mandate does not delay a freeze | `only_the_account_or_its_controller_…` |
| A former controller | It gives none after the block in which it hands on | `a_controller_that_has_handed_on_…` |
| A thief who fills the list | Ended mandates give way | `a_full_list_of_mandates_…` |
| An opening | The mandate counts with the account. The payee's statement does not show it | `a_mandate_that_is_given_at_an_opening_…` |
| Privacy | A stranger always hears `no_mandate`. A payee reads its mandate and no more. The root is salted | `a_stranger_learns_nothing_…`, `a_root_confirms_no_guess_…`, the gateway's `an_owner_and_each_scope_…`, the program's `a_private_network_that_is_raised_…` |
| Hot payers, hot or poor payees | The verdicts are those of the block's order | `draws_that_are_judged_by_payer_…` |
| A gateway's pending draws | They count against the cap and the payer's money, and never against what the payer signs | `core/mempool/tests/fares.rs`: `a_gateway_carries_no_more_draws_…`, `a_pending_draw_of_all_…` |
| Fairness and waste | A payer who makes a draw fail throttles only the draws from itself | The same file: `a_payer_who_spends_ahead_of_a_draw_…` |
| Lanes | A draw weighs 1 with a reference of up to 20 bytes | `a_draw_weighs_as_a_payment_…` |
| Snapshots, write sets, the root | Mandates are in the profile's cells, so nothing new is sent | `the_root_of_a_profile_with_mandates_is_pinned_…`, and the model |
| Memory | A rider's controller and mandate take 36 bytes | `a_riders_controller_and_mandate_fit_one_cell` |
| Slices | Every limit is on a sum, so the order of judging cannot matter | `slices.rs`: `what_slices_admit_…` |
| Orders with `or_cancel` | A mandate that is certified and does not count yet cancels nothing | The program's `keyless_riders_…` |
| Statements, exports, the audit | They go by `payments` and `concerned` | The same |
| A new genesis | It has no profiles. `export-state` lists the mandates | The same |
| Version 4 | `not_enabled`, and the same bytes and roots as before | `version_4_admits_none_of_it`, `the_root_of_the_largest_profile_is_pinned` |
| Kills, wipes and liars | F13 and F14 | The simulation at version 5, and the black box's `committees` and `combined` |

## What was chosen

These were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When a period begins | With the first grant, or at a named moment | Multiples of the period since 1970 | Midnight in UTC is wrong for nearly every network, and a mandate given at 23:59 would allow two caps in a minute |
| Which mandates a new key ends | Those that the account itself last signed | All | A lost card would otherwise stop a rider's fares until the issuer gave each again |
| A controller's own new key | It ends nothing on the cards | Ending all that the old key gave | A routine change of the issuer's key would stop every rider's fares. A thief of that key can take the cards outright anyway. [Version 7 reverses this](bugs/bug-controllers-mandates-outlast-its-key.md) |
| Draws just after a new key | All wait k blocks | Only those by the key's mandates | The window may hold a grant by the old key that took over the controller's mandate. The base cannot show which will end |
| What a revoked mandate keeps | `used`, until its period ends or its room is needed | Nothing | Revoking and granting would reset the cap. Kept for good, a thief's periods of a century would fill the list |
| The limit on drawn holds | 4 for a payee, within the 16 | Draws may fill only 12 of the 16 | A limit that differs by kind depends on the order of judging. Slices could then admit what one block refuses |
| Where a drawn hold's period is kept | A mark on the hold, cleared when the period ends | The period's number | A grant can change the periods |
| Two changes to one mandate | One for each signer in a window | The lower cap prevails | A certified grant would be lost in silence |
| The numbers in the state | LEB128 | Fixed widths | 24 bytes in place of 43 with the controller, so one cell in place of two |
| What is left, in a refusal | A field in JSON, and a read for the clients | A field in the binary refusal | `Update::Declined` and the outcomes carry only a code, and programs match on them |

### Judging by payer

A draw takes from two accounts: money and cap from the payer, and an id and a fee from the payee. Taps have that shape too, and are judged on one thread.

| Option | |
|---|---|
| Judge the payee's side first, and then the payer's | A draw that the payer's side refuses has still used its payee's fee and id, so a block could leave out a transfer that fits. That breaks A12 |
| Judge by payer, check the payees afterwards, and start again on one thread if one is short | One poor payee would put every block on one thread |
| **Find first which payers a payee could link, and judge only those in order** | The verdicts are exactly those of the block's order, so the rule and the models need no word of shards |

## What it costs

**The ledger alone,** in ms of one core for a block of 45,000, from `cargo bench -p tollway-ledger`. All 12 million riders have a mandate for one operator, who signs every draw.
*Fares* are the same payments by the riders themselves. The machine was oversubscribed, and each figure is one run, so differences under a tenth mean little.

| | Admit fares | Admit draws | Execute fares | Execute draws |
|---|--:|--:|--:|--:|
| As first written, in two runs | 35, 31 | 77, 89 | 56, 54 | 190, 212 |
| With four small changes together | 26 | 66 | 55 | 163 |
| The same on three threads, in ms of the clock | 17 | 38 | 30 | 98 |

With no profiles at all, payments took 15 to 22 ms to admit. The four changes followed a profile, and were not timed apart:

- A profile's first cell was found twice, once to prefetch it and once to read it. One of a single cell is now decoded in place.
- Checking for a shorter form copied the terms.
- Execution read each transfer in its payer's order, with no prefetch.
- The one thread that adds a hot payee's ids read each draw again.

**So in the ledger a draw costs 5.1 µs and a fare 1.8, which is not "little more".** Over half of a draw's execution is the second tree. A leaf holds 16 balances
but only 4 cells, so 45,000 cold riders share 12,000 tiles of balances, and touch about 29,000 tiles of cells. An array of `used` alone would be as dense as the
balances, and might save 1 µs. It needs a fifth tree in snapshots and write sets, and a second place for a period's end, so it was not tried.

**A whole network,** from `tollway-rig journeys --accounts 50000 --rate 6000 --seconds 12 --burn-us 0`, with `--plain` and `--draws` in turn. Four validators and the load
shared three cores of a busy machine, and every audit was clean.

| | `--plain` | `--draws` |
|---|---|---|
| p99, ms | 556, 531, 526 | 544, 539, 527 |
| A validator's CPU for a transfer, µs | 40.0, 42.2, 37.6 | 43.2, 40.4, 35.7 |
| Its memory, MB | 184, 178, 178 | 243, 254, 237 |

The difference in CPU is within the spread. The memory is far more than 50,000 mandates take, and was not traced: the grants before the run came as an overload.

**At the peak, with slices,** from `tollway-rig journeys --accounts 1000000 --rate 90000 --seconds 8`, in turn. Four validators and the load had 32 quiet cores with IFMA, and every audit was clean.

| | `--plain` | `--draws` |
|---|---|---|
| p99, ms | 98, 97, 91 | 126, 98, 101 |
| A validator's CPU for a transfer, µs | 35.9, 35.6, 34.1 | 39.8, 37.8, 41.0 |
| Its memory, MB | 544, 573, 547 | 1,106, 1,188, 1,192 |

So a draw's p99 was within 20 ms of a payment's in two pairs of three. Twelve million mandates, and 100 validators, were not run.

## What went wrong

- **A controller that had handed on could still give itself a mandate for k − 1 blocks.** Its other changes are barred by its own claim, and a mandate has a claim of
  its own. The models had the same gap, since they were written from the same rule. A second reader found it.
- **A payee could take each top-up before it paid for a revocation,** since draws were judged before all changes. With a high cap and no controller the account was lost.
  The payer's own revocation is now judged with its payments. It must not stop the same block's draws, or a later slice's revocation would make the whole block invalid.
- **An opening was in its mandate's payee's statement,** and the proof of that line showed the rider's first balance. The same reader found both by using the commands.
- **`pay --cap` without `--batch` was accepted and ignored.** The parser waives a required option that conflicts with a given one.

## Left to do

- Gateways do not count pending drawn holds, so a payee's fifth is spread before it is refused. A payer's own holds are no different.
- A mandate has no proof, like the rest of a profile.
- A client of 0.3.0 pays, holds, opens and reads balances at version 5. Its `statement` and `export` stop at the first mandate or draw, and say only that the node's answer is malformed.
- While a network is at version 4, a lying validator can put a draw in its lane. New nodes refuse the draw, and nodes of 0.3.0 cannot read its batch. That was not tried.
