# `fares.py` charged a subtotal as a fare

Found by the independent test of suspected bugs. It broke C25.

**How it showed.** `Tuesday Total,2,650` counted two riders and summed their fares. Account 2 paid 650.

**Cause.** A label counted only if it began with "total", and a sum only if it was of all the rows above.

**Fix.** The word counts anywhere in the label. A row is also held back if it sums the rows since the last that was no fare, which needs no label.

**Cost.** A tap with the separate word "total" or "sum" in it is reported and not charged. A subtotal of a single fare, labelled in another language, [needed another rule](bug-fares-charges-more-totals.md).

**Tests.** `test_no_subtotal_is_a_fare` and `test_nor_is_the_subtotal_of_one_fare`.
