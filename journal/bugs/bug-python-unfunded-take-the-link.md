# In the Python client, fares that could not be paid took a slow link from those that could

**Closed.** Python now uses [the Rust client](../one-engine.md), where the tests of what is called open below pass. The rest of this page is about the client that it replaced.

Found by an independent tester. It broke P6 and C6.

**How it showed.** 20,000 fares crossed 1 Mbit/s to four healthy nodes, and 30% of the riders could not pay. Over 3,000 funded fares expired without ever being sent. With every rider funded, none did.

**Cause.** The backlog left in order of expiry alone. A refused fare came back after a short pause, ahead of every younger one, for as long as it lived.

**Fix.** Each refusal sets a fare back in that order by 4 s, up to 8 s. In the same run every funded fare was then paid.

**Cost.** A fare that liars refuse can be passed by those up to 8 s younger. That matters only while there is a backlog. In a model with 31 nodes, a third of them refusing falsely,
a backlog of 14 to 15 s then lost 50 to 283 fares where it had lost none, and a longer one mostly lost fewer than before. On real nodes, with one such liar of four, none was lost where 228 had been.

**Open.** Unfunded fares that are more than 8 s older still go first until they are about to expire. Funded ones then have at least 8 s, which is too little for a long backlog.
A setback of 12 s or more was tried, and so was giving refused fares a third of the link or less. With each, false refusals made over 1% of a backlog expire among 31 nodes, where none had.

**Tests.** In `sdk/python/tests/test_links.py`: `test_fares_that_cannot_be_paid_do_not_take_the_link_from_those_that_can`, `test_false_refusals_do_not_put_old_fares_behind_a_long_line_of_new_ones`
and `test_known_bug_much_older_fares_that_cannot_be_paid_hold_up_no_long_backlog`.
