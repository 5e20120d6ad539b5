# The leaders' bound reached 19 minutes after a spell of slow links

One seed of 5,000 of the simulation found it: 7601286. It broke R2.

**How it showed.** For a minute every link takes up to 2.8 s and loses 30%, and one validator of four is wiped. After the healing no block committed, and validator 0 logged a bound of 1,127 s.

**Cause.** The bound was (an allowance + 3 round trips) times a growth. `Backoff::strike` raised the growth to about 130 to get 20 s, while the measured round trip was still 2 ms.
A round trip of 2.8 s then gave 1,127 s, so one slowness was counted twice. With the wiped validator out, a failed term cannot end without validator 0.

**Fix.** The growth multiplies the allowance and three round trips of at most 30 ms. The rest is added as it is. So the longest bound is 43 s and three round trips, and no bound changes on quick links.
With k = 0 the allowance holds a block interval, and the longest bound is 133 s with the default one.

Multiplying only the allowance was not chosen, since that shortens every raised bound, and slow disks need those. A grace for blocks that have votes was tried, and gave a liar that never finalizes longer terms.

**Cost.** A network with round trips over 30 ms needs more failed terms to reach a given bound.

**Tests.** `the_chain_goes_on_soon_after_a_spell_of_slow_links` runs the seed. It fails at ef43ed04, and passes with this fix. A later change to the order of syncs moves that seed off the bug,
so the guard is `strikes_do_not_multiply_a_long_round_trip`.
