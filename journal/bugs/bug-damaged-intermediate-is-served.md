# A TLS chain with a damaged intermediate replaced the good one

Found by the independent test of gateways. It broke O11.

**How it showed.** The second certificate had lost a line. The node took the file, and no client could connect.

**Cause.** Only the first certificate was parsed.

**Fix.** All are parsed. At a start there is no old chain, so the node warns, as it does of one that has expired.

**Cost.** None. Signatures within the chain are still for clients to judge.

**Tests.** `a_chain_with_a_damaged_intermediate_replaces_no_other`.
