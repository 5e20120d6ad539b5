# Two of the bounds on connections catch honest HTTP/2 clients

**Open.** Found by an independent tester, in the fixes for [open requests](bug-open-requests-fill-memory.md). Nothing is lost, and asking again works. Our own clients met neither.

**How it shows.**

- 64 workers at one address each kept one connection, with an encoder that puts paths in its table of recent headers. After 3.5 MB on each, the idle node closed some in mid-request: 22 of 12,800 failed. With 40 none did.
- A batch of 200 transfers, sent on a connection that was downloading at 100 KB/s, was refused as `malformed` after 11 s. A single fare passes.

**Cause.** Such a connection is charged for all the buffers that its table could keep, up to 8 MB, and the charge never falls. And a socket is read at a thirty-second of the rate at which it is written, while the body's 10 s run.

**What was tried.** Nothing yet. The charge could follow what is really kept, or the connection be drained and not closed. The body's time could stop while the node is not reading. Meanwhile use HTTP/1.1, and a connection of its own for a download.

**Test.** `known_bug_a_connection_is_charged_only_for_what_its_table_can_keep` shows the first. The second has none.
