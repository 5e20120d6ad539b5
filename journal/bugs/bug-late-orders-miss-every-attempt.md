# Orders that missed their first attempt missed every later one

Found by the independent tests of the clients and of large loads. It broke C12 and P6.

**How it showed.** On an idle network, 600,000 funded orders that were half a lifetime old all expired. So did single orders, with a longest lifetime of six block intervals.

**Cause.** An attempt is signed only after the absence of the one before, and has half a lifetime. The client fetched the absences of a whole batch together, which took longer than that. With a short lifetime, the gateway's margin of expiry was longer than what is left of an attempt by then.

**Fix.** Only so many orders of a call catch up at once, in proportion to the longest lifetime. The next begins when one ends or is declined, and orders that have missed nothing do not wait. Under eight intervals the gateway's margin shrinks to what an attempt has left.

**Cost.** An order still needs the absence of every attempt that it missed, so the work for each grows as a batch waits. On a crowded machine, with a `dev` build and a longest lifetime of 8 s, fixed turns of 32,768 or 131,072 paid between 207,000 and all of the 600,000 in time. Turns also slow a batch that would have fitted: 300,000 took 33 s with the smaller ones, and 10 s with none. That is why they grow with the lifetime. So sized, all 600,000 were paid in 65 s, in one run. A batch that is run again is looked up in turns too. With a longest lifetime under four intervals no margin would do.

**Tests.** `the_late_orders_of_a_large_batch_catch_up_in_turns_and_hold_up_no_fresh_one` and `an_orders_next_attempt_is_taken_however_late_in_an_interval_the_last_is_proved_absent`.
`known_bug_an_order_costs_no_more_for_each_attempt_that_it_has_missed` shows the growing work, which is what is open. It does not show a batch expire, since that depends on the machine.
