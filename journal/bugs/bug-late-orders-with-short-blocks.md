# With 50 ms blocks, an order that has missed an attempt waits several times as long

Found by an independent test of 0.3.0. No answer is wrong.

**How it showed.** Four validators with no faults had 100 fresh orders a second and 20 late ones. The late ones' median wait was 15.8, 6.0 and 18.6 s with 50 ms blocks and k = 16.
With 500 ms blocks and k = 3 it was 1.8, 0.7 and 3.1 s. The interval and k were not varied apart.

**Cause,** by reading. A late order needs an absence of each attempt that it missed. A search reads a table for each block of a lifetime, so it costs ten times as much with a tenth of the interval, and searches get a fifth of one thread.

**Open.** One table for a span of time would cure it, and is a new format. Slices give quick certificates with 500 ms blocks, so few networks need short ones.

**Test.** `known_bug_an_absence_costs_no_more_when_a_lifetimes_transfers_are_in_ten_times_as_many_blocks` shows the cause, by the memory that a search allocates. It does not show the wait.
