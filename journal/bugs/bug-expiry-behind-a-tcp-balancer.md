# Through a balancer of TCP connections, neither client learned of an expiry

Found by an independent tester. It broke C3.

**How it showed.** One address dealt connections in turn over four healthy validators. An unfunded `pay` and every later `resolve` exited with 4, and Python's `deliver` gave `Unknown`.

**Cause.** Each client kept its connection to the address, so it heard one validator and never f + 1.

**Fix.** In Rust, a look-up at an address that has already given an absence of that transfer has a connection of its own, which ends with it. At most four are open to a node, and further look-ups use the shared one.
In Python, after an absence that is no news, the next post to that address closes its connection once it is answered. Neither client interrupts another request.

**Cost.** A handshake for each such look-up, and in Python for each turn that a follower answers. A balancer that always gives a client the same node still shows it one validator. A client does not leave a connection to a node that gives no absence at all.

**Tests.** `an_expiry_is_learned_through_a_balancer_of_connections_and_leaves_none_but_one_open`, in `crates/client/tests/scripted/delivery.rs`, and `test_an_expiry_is_learned_through_a_balancer_of_connections`, in `sdk/python/tests/test_liars.py`.
