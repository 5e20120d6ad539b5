# Slow leaders starved fares while blocks were half full

Found by an outside reviewer. It broke P6.

**How it showed.** With f `slow-quorum` liars and half the load that blocks hold, 6 to 43% of fares expired.

**Cause.** Leaders took turns block by block. Each liar's turn took 1.45 s and ordered nothing, and came again in every round. Two tools hid it: `bench` signed expired transfers
again and printed `never=0`, and the simulation owed P6 to no bulk client.

**Fix.** [Long terms](../leaders.md): a slow leader is evicted, and an honest one then stays for a thousand blocks. Reports end with `expired=`, the funded rows whose bytes expired. The simulation owes P6 to each
bulk client if all the clients' transfers fit in the blocks, or its own fit in its share. With 5 such liars of 16 on real processes, none of 202,751 fares now expires.

**Cost.** That of long terms, which [their entry](../leaders.md) records.

**Tests.** `slow_leaders_starve_no_client_whose_rate_the_network_carries`, in simulation, with `slow-quorum`, `slow-proposal` and `just-in-time`. As `slow_leaders_starve_no_client_of_a_half_full_network` its
`slow-quorum` case passed with terms of one view too, since two liars of seven leave enough for half of the load. That case now fills four fifths of each block. With terms of one view,
which is the planted bug `rotating-leaders`, it then breaks P6 after about 35 s, with or without evictions. The other two cases were not seen to fail.
`a_row_that_was_signed_again_and_then_certified_still_counts_as_expired` covers the count.
