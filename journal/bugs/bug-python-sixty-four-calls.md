# 64 riders without funds stopped a Python client

Found by an outside tester. It broke P6.

**How it showed.** With one call for each tap, all 100 funded fares behind 64 unfunded ones expired. With everyone funded, 1,735 of 12,000 expired at 200 taps a second.

**Cause.** Each call held one of 64 places until its last outcome.

**Fix.** Transfers from all calls wait in one backlog, and share requests. A place is held by a request, and only until the node has answered or is late. Both cases now lose none.

**Cost.** None was seen.

**Tests.** `test_riders_without_funds_hold_up_no_other_fare` and `test_calls_share_requests_once_all_are_in_use`, in `sdk/python/tests/test_load.py`.
