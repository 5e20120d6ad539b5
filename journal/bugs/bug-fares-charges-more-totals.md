# `fares.py` charged the subtotal of one fare, and a total after a faulty row

Found by independent tests of the clients. It broke C25 and O12.

**How it showed.** `Monday Result,1,250` was charged, and then the next subtotal. So was `Gesamt;60;1000`, below a free ride.

**Cause.** A sum counted only if it was of two rows or more, all of them charged.

**Fix.** The sum of one fare is held back if its label has more words than that fare's tap. Sums are also kept without such doubtful rows, and with the rows that are not charged.

A label counts too if it lacks the number that the tap has. Where the label tells nothing, the rest of the sheet does: such a row is a subtotal if a later total leaves it out, or if it ends a sheet that has other totals. So the whole file is read before any row is stored.

**Cost.** In a sheet with no other total, the subtotal of one fare with a label like a tap's id has the very bytes of a rider who pays the same fare again, and is charged. No reader could tell them apart.

**Tests.** `test_the_other_rows_tell_the_subtotal_of_one_fare_from_a_repeat`, `test_the_subtotal_of_one_fare_is_known_in_any_language` and `test_a_total_is_known_though_it_counts_a_row_that_is_not_charged`.
