# A spreadsheet turned different references into one number

**Found by** the independent test of suspected faults.

**How it showed.** LibreOffice Calc opened the invoices 202701100001 and 202701100002 both as `3.23032373031313E+023`, in a statement and in an export's `actions.csv`.

**Cause.** A reference was written as bare hexadecimal, and the hexadecimal of digits is all digits.

**Fix.** In CSV, `statement`, `find` and `export` put the cell in square brackets if it is a number of over 11 digits, has a leading zero, or reads as an exponent, such as `4e31`. Batches use brackets for the same reason. `find --hex` takes that form.
Brackets on every cell would be simpler, but would stop every reader of these files. JSON is unchanged.

**Cost.** A program that decodes the column must strip the brackets. About one transfer id in a million also reads as a number, and those are still written bare.

**Test.** `numeric_references_are_written_so_that_a_spreadsheet_keeps_them_apart`.
