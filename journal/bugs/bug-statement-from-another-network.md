# A statement took its lines from a follower of another network

Found by the independent test of the operators' tools. It broke A15.

**How it showed.** After a new genesis the old follower was still on an auditor's list. `statement` left out a credit, and closed with false balances.

**Cause.** A page named no network, and the first node to answer was taken.

**Fix.** A page has `network`, which every client checks. For a node of 0.2.0 the client reads the status instead. A halted follower of an abandoned chain has
the same id, so the command also demands that the follower has the block that a quorum has just proved fresh. The libraries at first did not, and gave the abandoned chain's page as that of the running one. They now make the same check for a query with a last block. For any other, the node asks a quorum itself.

**Cost.** One more request for the command, and one for each page from a node of 0.2.0. In the libraries, two more for each page of a closed period, which now needs a quorum.

**Test.** `no_statement_is_taken_from_a_follower_of_another_network_or_chain`.
