# One anonymous connection made a node hold gigabytes

Found by an outside reviewer. It broke S1.

**How it showed.** One HTTP/2 connection sent 44 MB of heads, and the node grew by 3 GB in 5 s. So did 61 connections that never read their 404s.

**Cause.** Nothing counted open requests. A header takes one byte on the wire and about seventy in memory, and refusals were charged to nobody.

**Fix.** Every request is charged to [a quota](bug-silent-connections.md) from its head until its last byte has left, and only the two headers that are read are kept. A connection
is charged the most that it has had open, since HTTP/2's tables never shrink. Without room a request is refused with a hint, and a connection with over 16 such refusals unread is closed.
Answers with no body cannot be charged, so while a write to a socket waits, one byte is read for every 32 that leave. At first none was, and a tester showed that a fare then waited for a slow download on its connection. A request that is open after 300 s closes its connection.

An independent tester then found two things that HTTP/2 keeps and shows to no request, each worth 2 GB in seconds: trailers, and the buffers of paths in its table of recent headers.
The frames are now followed as they are read, and a connection is charged for both until it closes.

**Cost.** A client that sends trailers, or puts ever new paths in that table, is charged more than it may hold, and so is closed sooner at the bound. A head may be 16 KB long, where it was 64. There is a new limit, `open_requests`: about 98,000 for an address, and fewer with under 12 GB of memory. The kernel's
buffers for what is received are still bounded only by the kernel.

**Tests.** `a_connection_that_leaves_too_many_requests_open_is_closed_whatever_their_path`, `a_client_that_does_not_read_its_socket_is_not_read_either`,
`a_connection_that_sends_trailers_for_many_open_requests_is_closed`, `connections_whose_header_tables_keep_many_buffers_are_closed`.
