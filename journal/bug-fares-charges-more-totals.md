# `fares.py` charged the subtotal of one fare, and a total after a faulty row

Found by independent tests of the clients. It broke C25 and O12.

**How it showed.** `Monday Result,1,250` was charged, and then the next subtotal. So was `Gesamt;60;1000`, below a free ride.

**Cause.** A sum counted only if it was of two rows or more, all of them charged.

**Fix.** The sum of one fare is held back if its label has more words than that fare's tap. Sums are also kept without such doubtful rows, and with the rows that are not charged.

**Cost.** A subtotal of one fare whose label looks like a tap cannot be told from a fare. The totals after it are still known.

**Tests.** `test_the_subtotal_of_one_fare_is_known_in_any_language` and `test_a_total_is_known_though_it_counts_a_row_that_is_not_charged`.
