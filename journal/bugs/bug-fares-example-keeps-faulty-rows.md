# `fares.py` kept a faulty row for good

Found by an outside tester. It broke C5.

**How it showed.** A half-written line charged 2 for 250. A line without its tap was charged 43 times. An amount of `2.50` crashed every run, even after the file was mended.

**Cause.** Rows were stored unchecked, and the key could be null.

**Fix.** A line is stored only if it has ended and every field is sound. Others are reported and left out, as is a tap that is stored with other terms, and the exit code is 1.

**Cost.** The file's last line must end with a line break.

**Test.** `test_a_faulty_line_is_charged_only_once_it_is_mended`, in `sdk/python/tests/test_examples.py`.
