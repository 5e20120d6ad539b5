# An order was paid twice under two spellings of its id

Found by the independent tests of the clients and of the operator's tools. It broke C9 and C10.

**How it showed.** An id with spaces after it was paid by `pay --order`, and again by a batch. An id of 16 digits was paid again once a spreadsheet had saved it as `2.02701E+15`, by a batch and by `fares.py`.

**Cause.** An order is named by a hash of its id as written. The batch trimmed every cell, and both programs took any text for an id.

**Fix.** `Cell::id` refuses an id with space around it, in the form of an exponent, or that is an error such as `#REF!`. Keeping the spaces instead would have paid an earlier batch again. `fares.py` refuses the last two as well. It has a database, so it also refuses a stored tap that has lost its leading zeros or its digits after the 15th, if the rider and the amount are the same.

**Cost.** A batch with a space after each comma is refused, unless `order` is its first column. An id that has lost its zeros [needed more](bug-batch-id-loses-its-zeros.md).

**Tests.** `an_id_is_taken_as_written_or_refused` and `test_a_tap_that_a_sheet_changed_is_not_another`.
