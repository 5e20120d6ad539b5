# `fares.py` charged a tap twice if its file was being appended to

Found by an independent tester. It broke C5.

**How it showed.** With 600 taps in a file that was still being written, the collector got 601 fares.

**Cause.** A last line with no end was reported, but reading went on. If the writer had meanwhile added the rest, that came as a line of its own, and could be a sound fare with the tail of the tap's name. The next run charged the whole line too.

**Fix.** Reading stops at a line with no end, the header included.

**Cost.** None.

**Test.** `test_the_rest_of_a_half_written_line_is_not_taken_for_a_fare`, in `sdk/python/tests/test_examples.py`.
