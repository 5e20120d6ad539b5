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
