# Two of the bounds on connections caught honest HTTP/2 clients

Found by an independent tester, in the fixes for [open requests](bug-open-requests-fill-memory.md). It broke P6 and A4. Nothing was lost, and asking again worked.

**How it showed.**

- 64 workers at one address each kept one connection, with an encoder that puts paths in its table of recent headers. After 3.5 MB on each, the idle node closed some in mid-request: 22 of 12,800 failed.
- A batch of 200 transfers, sent on a connection that was downloading at 100 KB/s, was refused as `malformed` after 11 s.

**Cause.** Such a connection was charged for all the buffers that any table could keep, up to 8 MB. And a socket was read at a thirty-second of the rate at which it was written, while the body's 10 s ran.

**Fix.** Each of the table's latest entries is charged for what was put in buffers of its kind since the one before. A compressed path is in a small buffer that no body shares, so it costs a few bytes.
Bodies are exempt from the slow reading, since they cause no answer and have a quota. And a body is not called slow while the node may not have been reading.
All 12,800 requests now pass, and a batch of 1,000 behind that download is answered in 2.6 s.

**Cost.** A client whose answers back up can keep an unfinished body for up to 300 s, within its quota, and can save up 20 KB of reading, where it was 16.
An encoder that puts ever new paths in its table *uncompressed*, between long bodies, really keeps those buffers, and is still charged up to 8 MB. So, in time, is one that also sends priorities or splits a head.

**Tests.** `a_connection_is_charged_only_for_what_its_table_can_keep`, whose name began with `known_bug_`, `a_path_is_charged_for_the_buffer_of_its_kind_until_later_ones_have_replaced_it`,
`a_body_is_not_read_at_the_pace_of_a_long_answer_on_its_connection`, `a_body_is_not_called_slow_for_time_in_which_the_node_was_not_reading`.
