# Under lasting overload the Python client fell to a third of its share

Found by an independent tester. It broke P6.

**How it showed.** A Python and a Rust back end overloaded a network for 90 s. Once the head of its backlog neared its expiry, the Python client got 27 to 35% of an equal share.

**Cause.** A transfer went last only once it had expired. So the one request that a full node gets at each opening was filled with rows that it refused as `expiry_too_near`, and they came back to the head.

**Fix.** A transfer with under four block intervals to live goes last too, as in the Rust client. The same run then gave 76%, measured once.

**Cost.** While others wait, a transfer loses the last moments in which a node might have taken it.

**Open.** 76% is still under the promised 80%. By reading, one `overloaded` row closes a node for a pause, in which the client's share of its queue runs dry. That was not confirmed: against a simple model of full gateways, in virtual time, the client got over 90%. No fix was tried.
`test_known_bug_under_lasting_overload_the_client_gets_a_fair_share`, in `sdk/python/tests/test_share.py`, overloads real nodes for 40 s with fares that live 10 s. It is expected to fail, but not strictly:
four runs on a busy machine gave 57, 73, 81 and 89%. It cannot tell the client's fault from a lack of CPU.

**Tests.** `test_what_is_about_to_expire_waits_for_what_a_node_would_accept`, in `sdk/python/tests/test_load.py`.
