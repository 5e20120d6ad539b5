# One unaffordable row kept `open_accounts` from giving any number

Found by the independent test of the public interfaces. Three equal calls each gave `Paid`, with no number, for the rows that the sponsor could afford. It broke C17.

**Cause.** Receipts were read after the last outcome. A row that cannot be paid takes the whole timeout, which left none for them.

**Fix.** Receipts are read as the outcomes arrive, within the same timeout.

**Cost.** A block's proof may be read once for each group of outcomes, and not once in all.

**Test.** `test_an_account_that_cannot_be_afforded_withholds_no_other_number`.
