# `pay --batch` and `genesis` misread files, and exited with 0

Found by two independent tests, of public use and of suspected bugs. It broke O12 and C16.

**How it showed.** Rows that ended in CR vanished if the file had an LF anywhere. A file that ended in `"25` paid 25 for 25000. Under `amount,to,note`, the row `1,020,2` paid 1 to account 20.

**Cause.** The reader chose one line end for a whole file, and never checked the header's quotes. The `csv` crate takes the end of a file for a closing quote. Only the last column that is read was checked for a comma in a number, and only for thousands.

**Fix.** Any line may end in LF, CR or both. `Rows` keeps each row's bytes, and so knows its line and how it ended. These are refused, with their line:

- a quote that is never closed, or that takes in a whole row, in the header too;
- a last row that lacks both columns and a line end;
- an amount that may go on in the next column, wherever it stands, if the row would also make sense that way;
- rows that leave out a column in which others have a number.

Refusing every short row would not do: the row with `1,020` has the header's length, and rows without their note are common. Digits after an amount are taken for a column of their own if that holds nothing but numbers, and not all of two digits.

**Cost.** Some sound files are refused, such as one with only two-digit numbers after its amounts. The message says to quote the amount or move it. A file that is cut between rows, or within a last value that has no quotes, is sound CSV and is read as it stands. Demanding a last line break would catch the second, and refuse all that many editors and programs write.

**Tests.** `a_file_that_is_cut_or_mangled_gives_its_true_rows_or_is_refused` cuts 300 seeded files at every byte, and mangles each in 40 ways. Also `a_comma_in_an_amount_is_refused_in_whichever_column_that_is`, and the tables in `csv_file/tests.rs`.

**A further case.** The independent test of the fixes paid 25 for `25,000 EUR` under `amount,note`, since the currency made the rest pass for words. A code of three capitals or a common sign is now set aside first: `the_rest_of_an_amount_with_its_currency_is_not_taken_for_a_note`. A currency that is written as a word still passes for a note.
