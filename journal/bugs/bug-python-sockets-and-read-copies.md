# The Python client leaked sockets, and copied a slow read until none finished

Found by an outside tester. It broke no numbered promise.

**How it showed.** A minute of waiting reads left up to 264 sockets open. At 10 Mbit/s a page that takes 3 s timed out after 120 requests, and 2,000 balances at once all timed out.

**Cause.** The transport shields the closing of a socket from anyio's cancellation, and reads were cancelled with asyncio's. A read added a request every interval, without bound.

**Fix.** Each exchange runs in a task that only anyio cancels. A read has one request at most at each node, and waits four intervals for each answer that is arriving. Only 32 reads may be in their first interval at once.
The same runs left 4 sockets, made 2 requests, and took 7 s.

**Cost.** The package names `anyio`, which httpx brought already. A liar that trickles its answer costs a read 2 s, where it cost 0.5.

**Tests.** `test_reads_that_are_given_up_at_any_moment_leave_no_socket_open` and `test_a_read_that_is_arriving_is_not_copied_every_interval`, in `sdk/python/tests/test_load.py`.
