# Within its lease, a node admitted transfers while it was more than k blocks behind

Found by an outside reviewer. It broke P4.

**How it showed.** For up to a period after it was cut off, a node went on accepting transfers, while clients held certificates k + 1 or more blocks ahead of it.

**Cause.** Submissions went by the lease, whose answers are up to a period old. Nothing keeps the chain from making more than k blocks in that time.

**Fix.** A submission shares the reads' round of questions (`check_freshness` in `node/rpc/intake.rs`), and is admitted only within k blocks of that round's bound.
The lease stays, to refuse at once. A lease that is safe by itself was considered, and left: validators would have to promise a pace for their votes, which a chain that is
making up for lost time breaks, and safety would rest on the clocks' rates.

**Cost.** Each submission waits for a round trip to a quorum, and for up to n ms before that round begins. A gateway under load sends up to 1,000 short questions a
second. The bound counts votes, so submissions are refused while over k blocks have votes to finalize and none commits. The effect on the p99 was not measured here.

**Tests.** `a_node_admits_nothing_once_a_certificate_is_more_than_k_blocks_ahead_of_it`, in simulation. The planted bug `lease-long` now skips the round as well.
