# The dashboard said "That is all" of references that exist

Found by a model that used the system as a fare operator would. It broke O19.

**How it showed.** A reference that was copied from `tollway statement` matched nothing. One that is not text, such as a fare's id in bytes, could not be typed, and was shown as garbage.

**Cause.** The page took what was typed for text. The statement and the export print hexadecimal, and `pay` prints quoted and escaped text.

**Fix.** It matches every reading of what was typed: as text, as hexadecimal, and as quoted text. Text that is also hexadecimal, such as `c0ffee`, matches both, so nothing is guessed.
A reference that is not printable text is shown in hexadecimal.

**Test.** `test_a_reference_is_found_as_each_command_prints_it`.
