# `fares.py` charged a line that was part of a quoted field

An independent tester saw it by reading, and its test showed it. It broke C5.

**How it showed.** A tap's name had line breaks in it, quoted as CSV allows. Its middle line looked like a row, and was charged.

**Cause.** The example parses each line by itself, so that one faulty row does not stop the others.

**Fix.** The lines from the first that leaves a quoted field open to the last that could close one are reported as faulty, and not charged. The first version paired quotes, and two more testers put it out of step with one in the middle of a field. A fourth opened the field in the heading, and in a line that cannot be parsed.

**Cost.** Two such fields hold back the sound rows between them, until they are mended. A field that is never closed holds back all later rows. Each such line is reported, and the example exits with 1.

**Tests.** `test_a_line_within_a_quoted_field_is_not_taken_for_a_fare` and `test_nor_is_one_whose_field_opens_in_an_odd_place`.
