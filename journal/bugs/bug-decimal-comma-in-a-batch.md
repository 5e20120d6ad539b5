# `12,5` was paid as 12

Found by an independent test of the commands. It broke C16 and O12.

**How it showed.** Under `amount,route`, a row that left out its route gave the 5 to that column. `fares.py` also read `1,250` as 1.

**Cause.** One decimal was suspected only before a column of notes, and two only if no other row had a number there. `fares.py` had no check.

**Fix.** Either refuses an unquoted amount that a comma joins to one, two or three digits, if the row can be read in both ways.

**Cost.** A sound file with small numbers after its amounts, such as zones, needs quotes, another separator or another order of columns.

**Tests.** `what_could_be_misread_is_refused_with_its_cause_and_line` and `test_the_rest_of_an_amount_is_not_taken_for_another_column`.
