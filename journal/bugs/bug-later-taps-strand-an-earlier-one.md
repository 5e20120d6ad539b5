# A card's later taps stranded an earlier one

Found in the project's own record, and shown by the independent test of suspected bugs. F11 states the window.

**How it showed.** Two taps of 1, with the counters 128 and 256, made an uncollected tap of 5,000 `tap_used`.

**Cause.** A profile remembered only the 128 counters up to the highest that is paid. So a bus that uploaded after six days lost the fare of a card that taps 22 times a day.

**Fix.** From version 7 the unpaid counters that leave those bits are kept, as runs, until they are 1,024 behind. That is a tap every ten minutes for the seven days of a tap's life.

| Option | Verdict |
|---|---|
| A longer row of bits | Most cards never pay counter 0, so each would grow by four cells, for good |
| **The runs of unpaid counters** | Chosen. That 0 takes four bytes, and goes at the 1,024th tap |
| Refuse a tap that would push an unpaid counter out | It strands the later tap in place of the earlier, whenever a tap is never presented |

**What no rule can end.** A holder who wants to strand a tap needs nine more taps now, where two did. But one is enough: the same counter again, to an account of the holder's own. F5 lets only one of the two
be paid, and the ledger cannot know of the one that it has not seen. So the manual still says that a tap is not money until it is collected.

**Cost.** A profile grows by at most 1.4 kB, if every other counter is unpaid.

**Tests.** `a_tap_is_collected_once_though_a_thousand_later_ones_came_first`, `a_counter_that_was_forgotten_below_version_7_stays_used`, and against the model `so_do_controllers_new_keys_free_revocations_and_late_taps`.
