# A batch paid a rewritten id again, and `fares.py` charged a rider's subtotal

Found by independent tests. They broke C10, C25 and O12.

**Cause.** Both programs guessed at what a spreadsheet had done, from a list of cases.

**Fix.** They [take only ids that no spreadsheet writes for a value](../ids-in-files.md), and refuse any other file before they pay. The notes in `respelt`, the search of the ledger and the
guesses at totals are deleted.

**Tests.** `an_id_that_a_spreadsheet_may_have_made_pays_nothing_and_its_order_is_finished_in_brackets`, `a_real_spreadsheet_neither_changes_an_id_that_is_taken_nor_makes_one` and
`test_a_file_with_a_subtotal_charges_nobody`.
