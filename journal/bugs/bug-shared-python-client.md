# One task that left a shared Python client failed another's payment

Found by the independent test of the public interfaces. It broke C21.

**How it showed.** Two tasks each used one client in `async with`. The first to leave made the other's `pay` raise, though the payment was made. And a client kept every event loop that was dropped without being closed, with its thread and sockets.

**Cause.** Any exit closed the loop's session. The client held its sessions, and each session its loop.

**Fix.** A session counts its users, and the last one closes it. Only the loop holds its session, so a dropped loop frees both.

**Cost.** None. The last `async with` to end still ends the calls of its loop.

**Tests.** `test_a_task_that_leaves_a_shared_client_ends_no_call_of_another` and `test_a_shared_client_keeps_no_loop_that_was_dropped`.
