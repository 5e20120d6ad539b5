# With two liars on full cores, an outage's backlog never cleared

Found by an outside reviewer. It broke P6.

**How it showed.** `faults --seed 11019 --validators 10 --k 1 --rate 5000 --seconds 60 --liars 2 --lie bury`, on 8 cores, starved up to 42,496 fares in 7 runs of 11.

**Cause.** There were [three](forwarding.md#a-broken-promise-and-its-three-causes): junk was checked at full pace however far the budget fell, long batches took more than an equal part, and forwarders made copies when blocks were late.
Two things hid it. `bury` and `scatter` liars dated a batch that replaced an expired one under a lifetime after it, which proves a fork, and so got their lanes closed. And a load signed expired payments again without counting them.

**Fix.** The three causes were fixed with the change to long terms. Those liars now date such a batch as an honest gateway does, and only the ones behind it expire early. The last line of a report has `expired=`.

**Not yet confirmed.** The outside check's `bury` kept P6 in the one run since. That command itself was last run 12 times before the liars' lanes were kept open, and [failed once](../docs/testing.md#a-failure-that-is-still-open).

**Cost.** None.

**Tests.** `under_a_small_budget_a_lane_is_checked_and_made_ready_no_faster_than_an_honest_one_sends`, `under_a_small_budget_the_longest_batches_get_a_lane_little_more_than_its_equal_part`,
`while_a_block_is_late_nothing_is_taken_back_and_no_lane_is_sent_a_copy`, `a_row_that_was_signed_again_and_then_certified_still_counts_as_expired`. The joint lies' tests now demand that nothing expires, and that these liars' lanes stay open.
