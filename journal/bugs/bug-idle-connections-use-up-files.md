# Idle connections ended a node that could open few files

Found by an outside reviewer. It broke R1.

**How it showed.** With the kernel's default limit of 4,096 files, one address's idle connections made a validator exit: it could not open its journal.

**Cause.** The bound on connections was a constant.

**Fix.** Clients get 40% of the files that the process may open, and half with [the overdraft](bug-silent-connections.md). Handshakes on the peer port get an eighth. The bounds on memory
likewise follow the machine's, or its control group's.

**Cost.** With under 41,000 files or 12 GB, a node takes fewer clients than it claimed to before.

**Tests.** `idle_connections_leave_a_node_the_files_that_it_needs`, `idle_connections_get_part_of_the_open_files_and_give_way_to_a_newcomer`.
