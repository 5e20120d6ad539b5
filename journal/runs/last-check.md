# The last independent check of 0.4.0

It was made by a model that wrote none of the code. **No run lost or moved a certified transfer, or got a wrong answer. But `check-promises` did not pass:** five of its 44 runs failed, and two promises went untested.
The programs were of 3add8689. Since then only tests, the rig, and what `doctor` and `status` print have changed.

## The whole of `check-promises`, seed 4127

44 runs on 32 cores, with 947 faults and 5,408,525 transfers. Simulations in the idle class and, in the last minutes, a build ran beside it, against its README's advice. No test was changed.

| Run | What failed | The trace |
|---|---|---|
| `starved` | P6: 58,510 of 411,625 fares expired, and were paid when signed again | Five nodes on one core took 53 µs a transfer each, and carried 3,765 a second of 6,500. That is [the known backlog](../../docs/known-issues.md#backlog), on a core that was a third slower than later |
| `partitions` | P6 for 6 of 771 fares, and a load missed its start | The recorder stalled for 20 s after the long cut, and offered such a fare only twice in that time. Blocks came every 500 ms from 1.5 s after the heal |
| `open-block` | C3: 3 of 6,792 deliveries gave up after 100 s | Two outages fell in that time, and after each the recorder's sleeps of 2 s took up to 5. Its requests timed out |
| `lone-follower` | It ran out of time, and has **no verdict.** So D6 was untested | Five nodes, a load and the recorder share one core, and a status took 0.2 to 1.5 s to read |
| `combined` | It ran out of time in its last reads | Every case was run, and its 134 other verdicts were kept |

C8 was untested too. `commands.py` kills `pay` after 200 ms, and with slices it has ended by then. So **the suite cannot exit with 0 until that check kills sooner.**

### Runs that were made to find the causes

They have the same seeds, and replace no result above.

| Run | Result |
|---|---|
| `starved` on a quieter machine | 36 µs and 5,700 a second. Every verdict kept |
| The same at protocol version 5 | 37 µs and 5,417 a second. Every verdict kept |
| The same with 0.3.0 | 36 µs and 5,546 a second. P6 failed for 2 fares |
| The first seven cases of `partitions`, with the recorder on a core of its own | Every promise kept. All were ready 1.5 s after the long cut, and not 23 |
| `lone-follower`, likewise | Every promise kept, D6 and D7 included |
| `pay` killed at a random moment, and typed again until it printed its outcome | 60 payments in 85 runs, each made once |

So slices are not why `starved` failed. The scenario is at the edge of this machine, and why its core was slower was not measured. `open-block` and `combined` were not run again.
The recorder needs a core of its own in these four scenarios. That change was not made.

## Other runs

| Code | What | Result |
|---|---|---|
| 3add8689 | [Real power cuts at the peak](power-loss.md) | Nothing lost |
| 3add8689, 4a25cb70 | A private network with every kind of transfer and orders: 12 power cuts in mid-block, with uneven links, wrong clocks, wipes and restored backups | Kept. A node whose clock was a day fast refused 112 tokens as expired, which the checker does not expect and the manual allows |
| f6db4fcc, 4a25cb70 | Seven validators, of which a stalling one follows: 10 power cuts of all, after which two come back wiped, old or restored | Kept at f6db4fcc. At 4a25cb70 a validator once said `voting` early, which was known and is mended |
| 4a25cb70 | Six handovers, each with a power cut at its boundary, beside a liar about slices | Kept |
| 4a25cb70 | 14 runs of the suite, seed 311, beside many compilers | 11 kept. `partitions` failed P6 and C3 at the same place as above. `rot` and `lone-follower` ran out of time, with no verdict |
| 4a25cb70 | Seeds 7710000 to 7710029, with slow voters, handovers and every kind | Passed |

The failure of `partitions` was first blamed on the compilers alone, which was wrong.

## The fixes since 0.3.0

New cases were tried at 4a25cb70: 53 odd ids, columns and files; batches that were killed beside dying nodes; eight ways to empty or swap a running node's files; what another user can read after each command; commands run as root in a user's folder; and `--or-cancel` just after a top-up, a mandate or a capture.

**One fault was found, and mended:** `pay --batch` ignored columns such as `mandate_payee`, and opened the card without its mandate. At f6db4fcc they are refused, and a used `--save` name stopped all 32 pairs of users and signers from paying again.

**No new case was tried** for `fares.py`, the pruning of backups, flipped bits in memory, the dashboard, `begin` among 300, clocks that revive credentials, plain HTTP, the systemd unit, overlapping look-ups of keys, or orders signed outside the client. Nor was a real spreadsheet program used, or a starved virtual machine.

## The other checks of the final code

These were run by the code's authors, on the programs of 3add8689. The seeds ran in the idle class beside most of the others.

| Check | Result |
|---|---|
| Seeds 700000 to 704999, with 500 each of `--handovers`, `--overload`, `--slow-voters` and `--fares 8` | 4,994 pass. Five met a panic of the rig's own, and pass with the mended rig: 700100, 700933, 702453, 702469 and 704769. **One fails,** as told below |
| A rolling upgrade from 0.3.0, with its clients | Passed |
| 16 validators rolled from 0.3.0 at 2,000 a second, then a new version, fee and validator | Nothing lost or expired, and no gap over 590 ms. There were no faults or liars |
| 15 attacks on 16 validators, with outside bounds | **Five miss their bound on the p99,** which is calm's plus 200 or 300 ms. `scatter` and `ambush` gave 606 to 654 ms, about what whole blocks give, and `late` gave 452 against 440. Every bound on gaps and worst waits held, and nothing was lost |
| 19 reproducers of the bugs of 0.3.0 | 11 pass, and three have their files refused before any payment. Two wait for an answer that a replaced key no longer gets, and one looks for the old layout of an id. One names a choice without its open slice, which the node refuses; it passed at 4a25cb70. **One still shows:** a first start on 900,000 unfiled shares costs 933 bytes for each |
| 144 reproducers of older bugs | 136 pass. Two have their files refused. Six cannot reach their case: five of those passed at about 4a25cb70 once adapted, and the sixth fails alike with 0.3.0 |

**Seed 702954, with `--handovers`, fails the verdict on conflicting votes.** The checker says that a validator voted to finalize a view after voting to nullify the one before, with no finalization between.
The log shows that finalization: two of seven validators nullified, five finalized, and all seven took the certificate before the next vote. `check_terms` takes a view for unfinalized once more than f have nullified it,
and is given one f for all epochs, in a plan that begins with six validators. So this reads as the checker's error. It is not mended, and the seed still fails.
