# One address kept everyone from resolving an expired transfer

Found by an outside reviewer. It broke C3.

**How it showed.** After 16 MB of look-ups to each node, with expiries a minute apart, a paid fare was still `Unknown` after 60 s.

**Cause.** Searches were served in order of arrival, and each was followed by a rest that the timer rounded up to a millisecond. Other costly reads waited in order of arrival too.

**Fix.** Searches, reads of the disk, statements, pages and computed reads all wait in `Turns`: by address, and then by connection. A search still answers every waiting query of its period. Short rests are added up.

**Cost.** Not measured.

**Tests.** `a_search_does_not_wait_for_all_of_another_callers`, `addresses_take_turns_and_then_their_connections`.
