# The Python client's backlog did not drain oldest first

Found by an outside tester. It broke C6 and P6.

**How it showed.** Of 64,000 funded fares up to 996 expired, and some trailed younger ones by 55 blocks.

**Cause.** Refused requests were released together, each on its own connection, and a gateway serves connections alike.

**Fix.** Each refused row goes back to one backlog at once, which is ordered by expiry. A node that was lately full gets one request at a time, and none until its hint has passed. In the same run none expired, and none trailed by over 2 blocks, three times.

**Cost.** A node that was full in the last 5 s is given three times as long before another is tried.

**Test.** `test_what_a_full_network_refused_is_sent_again_oldest_first_one_request_at_a_time`, in `sdk/python/tests/test_load.py`.
