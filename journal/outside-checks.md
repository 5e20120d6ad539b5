# Checks from outside

The project's own tests passed while 33 of its 51 promises were broken. They shared code with the system, and its authors' idea of what could go wrong.
So someone who had written none of it wrote a client, faults and a checker from the documents alone. They are in [blackbox/](../blackbox/README.md).

Four of their switches are off by default. None has a measured gain or cost.

| Switch | What it gives | Why it is off |
|---|---|---|
| `run.py --rigged` | Honest nodes log their votes, and their clocks can be set | They are then the rig's program, and not the one that operators run |
| `run.py --direct` | No relay between the nodes, so no cores go to it | Links can be neither cut nor slowed |
| `run.py --journeys` | Clients for every kind of transfer | The older runs keep their workloads |
| `check.py --spoil` | Corrupts the record in one way after another, to show that each verdict can fail | The record is judged again for each |

`suite.py` turns each on for the runs that need it.

## The run at 581492a

Someone who wrote none of the code ran `check-promises` once on release programs, with seed 244594. It took 430 s on 32 cores, which another test run shared for the first 50 s.
There were 28 runs, 493 faults and 3,837,686 transfers. **P6 and C7 broke, both only in `starved`.** The other 39 promises were kept, none was untested, and every run went as planned.

| Promises | Checks |
|---|---|
| The six | P1 6,332,081; P2 6,608,651; P3 105,734; P4 485,760; P5 37,907; **P6 2,632,837, of which 10,683 failed** |
| Data | D1 476,849; D2 197,198; D4 4; D5 8; D6 195; D7 790,724 |
| Answers | A1 3,853,990; A2 8,212; A3 1,183,935; A4 1,283,649; A5 101,293; A6 66,011; A7 42,230; A8 34,145; A9 96,995; A10 1,558,661 |
| Recovery | R1 312; R2 195; R3 3; R4 144,742; R5 10,332; R6 995; R8 1; R10 2 |
| Clients | C1 6,962; C2 6,359,942; C3 98,273; C4 1,764; **C7 373,207, of which 2 failed**; C8 4 |
| Security | S2 205; S4 23; S5 1; S7 172; S8 5 |

**P6** is [the known failure on full cores](runs/runs-up-to-0.1.0.md#a-failure-that-is-still-open). One core was offered 6,500 a second through two outages, and 10,683 of the 312,074 riders' fares that were owed a place expired.
None of the hot sender's 138,965 did. `bury` kept P6 this time, which does not show that [its bug](bugs/bug-backlog-after-outage.md) is gone.

### C7: a follower that lagged kept a duplicate

One order was paid twice, with no liar, and though its client never sent it again after `Duplicate`. It was one of 95 pairs of replicas in `starved`, and of 2,633 in all runs. Both failed checks are of this pair.

| Time, s | |
|---|---|
| 0 | The first replica submits to validator 0. Its transfer expires at 28.0 s |
| 0.8 | It holds a certificate of block 109. The second replica submits to the follower |
| 1.0 | The follower, which is just reaching block 109, answers `accepted` |
| 2.6 | Validator 1 refuses the second copy as `duplicate` |
| 3.7 | Validator 3 proves the holder. The second replica ends as `Duplicate` |
| 28.1 | Block 164, the first after the holder's expiry, orders the second copy |

**The likely cause** comes from reading the code, and was not reproduced. A gateway drops an accepted transfer as a duplicate only when it judges it again, in `Backlog::dequeue` and `Mempool::resubmit`, and both need an exact reserve.
The follower's execution was k or more blocks behind its ordering in 73 of 79 polls meanwhile, so its reserve was seldom exact. It would then have forwarded the copy again and again, until a validator no longer found the id taken.
These rules are in 0.1.0 too: the test in `dequeue` dates from 2e9efe9 and 632bf1b.

Whether an id is taken does not depend on execution. So a gateway could release a pending transfer as soon as a block orders other bytes under its sender and id. That is now the rule, in `Mempool::end_ordered`, and costs no further look-up. It sees every holder, since the commit stream skips only blocks whose transfers have all expired.

`a_second_copy_of_an_order_is_dropped_as_the_first_is_ordered…` paid twice before the fix. It needs no lag: a queue that outlasts the holder is enough. A copy that was already in a lane is charged as waste when it is dropped,
or racing one id through many gateways would be free. Such a copy can still be ordered if the holder expires within its batch's lifetime, which is part of the known issue.
A review by reading found three more such cases, none of them run: the chain stops until the holder has expired, a gateway that was paused forwards before it has caught up, and a gateway's fast clock takes the id for free.

## The run at 14abd7d

After that fix, someone who wrote none of the code ran `check-promises` once on release programs, with a new seed, 593205. It took 525 s on 32 cores.
There were 28 runs, 490 faults and 3,807,358 transfers. **All 41 promises that it checks were kept,** none was untested, and every run went as planned.

| Promises | Checks |
|---|---|
| The six | P1 6,319,373; P2 6,557,413; P3 105,867; P4 460,811; P5 38,692; P6 2,681,135 |
| Data | D1 474,997; D2 193,363; D4 4; D5 8; D6 195; D7 776,264 |
| Answers | A1 3,823,476; A2 8,125; A3 1,168,327; A4 1,289,301; A5 100,987; A6 66,250; A7 41,897; A8 34,239; A9 95,681; A10 1,523,195 |
| Recovery | R1 316; R2 195; R3 3; R4 142,368; R5 10,522; R6 1,244; R8 1; R10 2 |
| Clients | C1 6,584; C2 6,297,887; C3 97,332; C4 1,711; C7 375,175; C8 4 |
| Security | S2 205; S4 15; S5 1; S7 172; S8 5 |

No verdict in [the promises](../docs/promises.md) changes. `starved` kept P6 this time, though no change was aimed at that, so its failure on full cores is still open.
The double payment had shown in one pair of 2,633, so one clean run says little about its fix. The evidence for that is the test which failed before it.

## The run at e9c0747

Seven runs were added, for orders, changes of fees, shares, `unconfirmed`, weights and vouches. The older runs kept their workloads, so that their seeds still mean the same.
Someone who wrote none of the product ran all 35 once, on release programs with a new seed, 731. It took 22 minutes on 12 cores, which other tests shared for at least the first nine and the last three.
There were 595 faults and 4,299,358 transfers. **Of 46 promises, 44 were kept. C3 and C7 were broken,** and two runs did not go as planned.

| Run | What failed | Cause |
|---|---|---|
| `partitions` | C7: one pair of 147, signed by hand with one id, was paid in blocks 78 and 95 | [The known issue](paying-twice.md). The second signer was told `duplicate`, asked a node that was cut off, and submitted again a second after the holder had expired |
| `orders`, `fees` | C3: 6 replicas of 1,707 never learned an order's outcome | [Each call starts over](bugs/bug-orders-start-over.md). This is new |
| `fees` | The checker missed a doctored duplicate | The doctoring could pick a transfer that a liar had taken, which that verdict skips. It no longer does |
| `sealed-liar` | No verdicts | It was stopped after nine minutes, still asking eight nodes on two full cores for each block in turn. [Without that search](changed-tests.md), and on four cores, the same seed kept everything in 230 s |

Among the checks were 4,647 of C9, 53,943 of E1 to E4, and 954,139 of D7. `bury` and `starved` kept P6, which closes nothing: [another seed breaks it](bugs/bug-backlog-after-outage.md) on the same programs.

A wrong guess on the way: a trial of `fees` showed 1,914 fares starved. The trace gives a third of its rows a fee limit of 2, and the script had raised only those of 1.

**Not covered:** the fixes that came after e9c0747, the lies that ration votes, and f liars, f slow validators and lost shares all at once.

## The run at 043eaac

All 35 ran once on 32 quiet cores, with a new seed, 732: 629 faults and 4,376,453 transfers. **Of 46 promises, 44 were kept. P6 and C3 were broken.**

| Run | What failed | Cause |
|---|---|---|
| `starved` | P6: 23 fares of 281,438 | Not traced. It looks like [the known issue](bugs/bug-backlog-after-outage.md) |
| `orders` | C3: 6 replicas of 1,461 | [Each call starts over](bugs/bug-orders-start-over.md) |
| `handover` | P6: 998 fares of 126,259 | See below. This is new, and has no test |

The fares listed for `handover` fell due just before all four validators were wiped for 14 s. By the times, their `load` gave up during that outage, as it should after 10 s with no commit. It then waited 15 s more
for [proof of its refusals](bugs/bug-load-calls-an-ordered-row-refused.md), without sending, and the check took it for a client that was still trying. The next `load` had every fare certified.
That is a reading of the record, and was not confirmed. If it is right, `load` should go on sending while it waits.

Simulation seeds 7500000 to 7504999 all passed.

## New kinds and committees

Someone who wrote none of the product taught the replay the terms, the salt and the committees, from the documents. So every older verdict now also judges those runs. The documents sufficed, but for the JSON of
`profile` and of bulk balances, which was read off answers. The rule for ids is now checked in the ledger, and a second payment is no longer excused because a liar held its copy.

The first runs, on a crowded machine, found two faults. Neither moves money wrongly. The first is [open](bugs/bug-look-ups-after-key-changes.md), and the second is fixed, with a unit test.

| Promise | What happened |
|---|---|
| C3 | A gate collected a tap of a card that had been reissued once. A thief had replaced that key, and the issuer had replaced it again. Every node then answered `unknown_account`, so the gate never learned that the tap was unpaid. Three replacements and one unsent fare show it with no fault |
| D2 | A wiped node that keeps every block said `pruned`, and not `not_ready`, while it fetched blocks 1 to 42. The three transfers were attempts of orders, and had expired before block 1. Eight wipes on a chain of empty blocks did not show it again |

**Our own mistakes.** The first version refused the joiners' absences. It also demanded an outcome for a thief's payment by a key that the account never had. That is a forgery, so it is now sent to every node and must
not be ordered, like other forgeries. Doctoring all of one long record took four minutes, so the new runs doctor only what is new.

**The whole check at 0dde6aff,** with seed 833 on a quiet machine: 38 runs, and 54 of its 55 verdicts kept. C3 broke three times, in `committees` and `journeys`, the runs that replace keys.
Of the seeds 7600000 to 7604999, [one failed](bugs/bug-long-bound-after-slow-links.md).

## Mandates, format 6 and two releases together

Someone who wrote none of these changes checked them as they were merged, and again at e863bfaa. The machine was crowded, so nothing here says anything of speed.
The promises at stake were P1 to P8, D7 to D10, D13, D18, A4, A11, R2, R4, R6, C1, C8, C14, F12 to F14, E9, S7, O10 and O12. No certified transfer was lost or moved, and no node gave a wrong answer.

| Found | State |
|---|---|
| A controller that had handed control on could still give a lasting mandate for k - 1 blocks | Mended |
| F14 said that any key's mandates end with it. A controller's do not | Reworded, and a known issue |
| On a private network a payee could `prove` an opening with its mandate, and so read the rider's first balance | Mended |
| A draw could take the fee of a revocation in the same block | Mended. An account that is already empty still cannot revoke |
| A batch paid 12 for `12,50 kr` before a column of notes | Mended. `12, 50` still pays 12 |
| After its folder was moved, a `--save` file under another spelling of its path paid again | C14 now rules that move out |

**The black box.** Eight runs had 320 faults and 439,000 transfers, and broke nothing. A *mixed* run gives `run.py` a script in place of each program. That begins the network with 0.3.0,
upgrades a node for good at a third to a half of its starts, and runs each client command with either release. So old disks and wipes meet both programs, with no change to the checker.

| Code | Nodes | Scenarios | Seed |
|---|---|---|---|
| f8699a53 | 4, mixed | `unconfirmed,crashes,lease`, with journeys and orders | 9101 |
| | 7, mixed, one telling `mixed` | `disks,clocks` | 9102 |
| | 4, version 5 | `restore,sealed`, with journeys and orders | 9103 |
| | 7, version 5, one lying | `committees` | 9104 |
| | 4, mixed | `flicker,half_cut,far,restarts` | 9105 |
| With the new client | 4, version 5, one lying to clients | `crashes,chaos`, with journeys and orders | 9106 |
| e863bfaa | 4, mixed | `unconfirmed,chaos`, with journeys and orders | 9201 |
| | 4, version 5, one lying | `chaos,lease`, with journeys and orders | 9202 |

**Old folders.** Shares move only past height 65,536, which no other test of real nodes reaches. So 0.3.0 ran four validators and a follower at 10 ms a block, to 86,000 blocks and 33,000 payments.
That network was rolled three times, the last at e863bfaa, with three to eight kills in each node's first start. Then old shares and blocks were deleted and flipped, backups of 0.3.0 were restored and brought up to date,
and two validators had to answer alone. At each step two blocks of every segment were compared with 0.3.0's export, and all were the same. Earlier code also took back a node 70,000 blocks behind beside peers of 0.3.0, and refilled a wiped one.
For a few seconds after a start, a validator that has no summary yet reports its filed pages as a gap.

**Draws.** In three runs, three payees raced 163,000 draws against 4,000 riders' payments, revocations and periods of 7 s, in blocks of up to 8,500, through 20 kills, pauses and wipes.
A separate replay of the export found every certificate in its place, and no draw beyond a cap, a revocation or a reserve. By hand: a private network rolled from 0.3.0 and raised to 5, orders on other terms,
the limits of 32 mandates and 4 holds, the largest caps and periods, and `--resume` after kills and a rise in fees. Simulation seeds 8810000 to 8810039 with `--fares 8`, and 8820000 to 8820023 with `--fares 4 --handovers`, passed shortly before e863bfaa.

**Not run:** the whole of `check-promises`, a real power cut, slices, more than seven validators, overload, the Python and TypeScript clients, and credentials under a wrong clock.
Two later changes were only read: the pause for a leader that inherits a block, and the refusal of several words after an amount's decimals.

## Slices

Someone who wrote none of the product checked protocol version 6 as it became the default. The promises at stake were P1 to P8, D1 to D3, D7, D9, D10, D21, A1 to A11, A19, R1 to R6, R10, C1 to C4, C7 to C9, C14, C24, E1 to E5, F1 to F6, F13, F14, O2, O6, O7, O16 and O20.
**No certified transfer was lost or moved, and no node gave a wrong balance, receipt, absence or root.** One status was early, and that is open. The runs shared four crowded cores, so nothing here says anything of speed.

### What the black box gained

- **Faults that wait for a slice.** `open_block`, `power` and `crooked` strike as a client gets a slice's certificate, before its block is due.
- **Power cuts of real processes.** `power.c` notes each write and sync, and slows the syncs. `power.py` then undoes all or half of what was unsynced. In the cuts that were looked at, that took the ends of `data/blocks`, `data/headers`, `data/open`, `data/votes` and `progress/`. No bug was planted to show that it catches a missing sync.
- **A delay for each link and direction,** with the leader's clock off by about a slice or a block.
- **`--old`,** which begins a network with 0.3.0, and keeps that release among its clients.
- **`disasters.py`,** which follows the recipes on a real, private network.

Two older verdicts misjudged slices, and [were changed](changed-tests.md#when-new-networks-got-slices).

### Found

| What | State |
|---|---|
| After a restart in an open block, a validator said `voting` while k + 1 blocks behind a certified slice, for under 0.2 s. Its votes and reads were right. It showed once, in the last run | [Mended later](bugs/bug-voting-without-the-open-blocks-base.md). By its status, it compared its state with whole blocks only. The verdict is unchanged |
| A private node that restarted with no quorum served no certificate (A19). So did 0.3.0 | Mended, and tried again |
| The timer of `gate.py` refunded a tap that the gate was still waiting on, so the rider passed for nothing | Mended, and tried again |
| A `--save` name paid again once `--key` became `--sign-with`, or the other way round (C14) | Mended, and tried again |
| `open --deadline 300ms` took 2 s, and a late signer's children lived on | Reported as mended. Not tried again |
| A frozen controller's key still read its cards | Reported as mended. Not tried again |
| `status` allowed a wipe 3 s after one of four had stopped. `doctor` passed another network's genesis, and a missing `data/`. It gave two wrong cures | The first three were mended, and not tried again from outside. The cures were [mended later](bugs/bug-doctor-gives-wrong-cures.md) |
| In two of four runs of `disasters.py` a follower once ended short of the validators that it had run beside | No promise. The recipe takes the highest export, which had every certified transfer |

### The last runs

| Code | Validators | Scenario | Seed | Faults | Transfers | Verdicts |
|---|---|---|---|---|---|---|
| a1bf9e6a | 7, one lying about slices | `committees`, with journeys and orders | 10201 | 14 | 28,072 | Kept |
| | 4 | `shares,shares_after_outage` | 10202 | 1 | 177,597 | Kept |
| | 4 | `power_between_blocks`, with orders | 10203 | 72 | 30,790 | Kept |
| | 4, rolled from 0.3.0 and raised | `upgrade,crashes`, with journeys and orders | 10204 | 22 | 22,731 | Kept |
| | 4 | `open_block`, with orders | 10205 | 39 | 39,251 | Kept |
| | 4 | `power`, with journeys | 10206 | | | None: another test's node took a killed node's port |
| 3ff39618 | 7, one lying about slices | `crooked`, with orders | 10207 | 40 | 26,809 | **P5 broke once,** as above |
| | 4, real and private | `disasters.py` | 4 | 9 | | Kept |

Those two commits' nodes differ only in who may read a card. **Nothing later was run,** which includes taking the burn off idle cores again.

Simulation seeds 9160000 to 9160099 passed at 3ff39618, at version 6 with `--fares 2`. Sealed votes go alone only among 33 or more, which no drawn plan has.
So the plans of seeds 9150000, 1, 23, 32, 33, 46, 48 and 53 were widened to 34 validators, and passed at a1bf9e6a. On earlier commits 1,020 more seeds passed, of which 745 had slices.

### Earlier runs

From 04738007 on, with slices, these kept every verdict: `power` with journeys, with k = 1 and blocks of 1 s, and among five with k = 8 and blocks of 200 ms; `power_between_blocks` among seven beside a liar; `crooked` and `chaos` among five;
`fees` and `committees` with clients of 0.3.0; liars that forge and that backdate; and the suite's `privacy`, `commands`, `fares`, `old-disk`, `handover`, `unconfirmed`, `flicker` and `sealed`.

**Three runs failed while several networks and builds shared the four cores.** None was run again as it was, so starvation is only the likely cause.

| Run | What failed | Why starvation is likely |
|---|---|---|
| `combined` | A wiped validator took over 60 s to refill, and the checker then failed on a short ledger | The recorder was 200 blocks behind. Refilling took as long with whole blocks |
| `open_block` with clients of 0.3.0 | P6 for 82 transfers, and C3 for 18 | The recorder's own sleeps of 2 s took up to 10, and a load missed its start |
| `sealed` at version 5 | P6 for 6 fares | It stalled in the same seconds as the run above |

By hand: the feed's postings equalled the replay in 165 blocks of every kind, and 26 reports did after the statements were rebuilt. An export by 0.3.0 kept its holds, freezes and counters in a new genesis, which clients of 0.3.0 then used.
Encrypted backups restored, and refused a wrong key. A signer with random nonces paid once through orders, `--resume` and retyping.

**Not run:** the whole of `check-promises`, and so `bury`, `starved`, `gaps`, `rot`, the proxies and most lies with slices; a real power cut; real processes among more than seven validators; the TypeScript client; and a real HSM.
