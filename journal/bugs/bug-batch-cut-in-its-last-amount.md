# A batch that was cut paid 25 for 25000

Found by an independent test of the commands. It broke C16 and O12.

**How it showed.** The file stopped inside its last amount, and the command exited with 0.

**Cause.** What is left of a number is a number, and a last line needed no end.

**Fix.** A file that ends in an unquoted value of a required column, with no line break, is refused. A whole key is exempt.

**Cost.** A whole file with no last line break is refused too, and the message says to add one.

**Tests.** `a_file_that_is_cut_or_mangled_gives_its_true_rows_or_is_refused`, which no longer excuses such cuts.
