# One long string in JSON took 25 times its size

Found by an independent test of the gateway. It broke S1.

**How it showed.** An anonymous body of 9 MiB raised the peak of memory by 175 MiB or more.

**Cause.** The parser's error quoted the misplaced string, with six bytes for each control character, and was copied before it was shortened.

**Fix.** One pass over a body of transfers refuses any string over 16 KiB before it is parsed.

**Cost.** That pass. An unknown field can no longer hold such a string.

**Tests.** `a_long_string_is_refused_before_the_parser_can_quote_it`.
