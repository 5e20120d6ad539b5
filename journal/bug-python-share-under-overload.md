# Under lasting overload the Python client fell to a third of its share

Found by an independent tester. It broke P6.

**How it showed.** A Python and a Rust back end overloaded a network for 90 s. Once the head of its backlog neared its expiry, the Python client got 27 to 35% of an equal share.

**Cause.** A transfer went last only once it had expired. So the one request that a full node gets at each opening was filled with rows that it refused as `expiry_too_near`, and they came back to the head.

**Fix.** A transfer with under four block intervals to live goes last too, as in the Rust client. The same run then gave 76%, measured once.

**Cost.** While others wait, a transfer loses the last moments in which a node might have taken it.

**Open.** 76% is still under the promised 80%. By reading, one `overloaded` row closes a node for a pause, in which the client's share of its queue runs dry. That was not confirmed, no fix was tried, and no test shows it.

**Tests.** `test_what_is_about_to_expire_waits_for_what_a_node_would_accept`, in `sdk/python/tests/test_load.py`.
