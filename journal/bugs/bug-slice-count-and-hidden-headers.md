# The libraries miscounted a slice, and pages could not read the epoch's headers

**Found by.** The independent tests of the clients and of outside tools.

**How it showed.** A certificate of 7 transfers had `header.transfers` of 117,440,519. A listed web page saw no `Tollway-Epoch`.

**Cause.** The binding gave the raw field, whose top byte is the slice's number. The two headers were not among those that a page may read.

**Fix.** It gives the count, and they are. Neither costs anything.

**Tests.** `test_a_certificate_counts_only_the_transfers_of_its_slice`, `only_a_page_of_a_listed_origin_may_call_the_api`.

**What remains.** TypeScript rounds a mandate's period of over 2⁵³ ms (`known_bug_the_feed_gives_a_mandates_period_exactly`). A `bigint` there would change the type in every program that reads one.
