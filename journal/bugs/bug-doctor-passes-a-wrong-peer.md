# A stopped node's `doctor` passed whatever listened at a peer's address

**Found by.** The review of the known faults.

**Cause.** It only opened a connection.

**Fix.** It makes the transport's handshake without the last message. The peer has proved its key and its network by then, and does not take the node for connected.

**Cost.** A wrong peer takes 3 s to report. A sound one refuses while it is dialing this node, or still holds its last connection, and can then get a warning.

**Tests.** `doctor_tells_a_validator_from_another_program_at_its_address` and `a_stopped_nodes_doctor_passes_its_peers_and_no_node_of_another_network`.
