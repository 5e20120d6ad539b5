# Public headers confirmed which known key each new account has

Found by the independent test of suspected bugs. It broke S7.

**How it showed.** With no token, a stranger picked the 6 issued cards from 200 public keys, with their accounts' numbers.

**Cause.** Version 3 salts the root of the balances, and not `keys_root`.

**Fix.** From the first transfer of protocol version 4, the same salt covers `keys_root`. The tree's own root is in the state's hidden part, as a third case of the
field that had the salt. So earlier states keep their bytes and roots, and snapshots and write sets their format. A private network of 0.2.0 was upgraded node by node,
raised, and had a node wiped, with no divergence.

**Cost.** A program that recomputes `keys_root` must salt it. A running network leaks until it is raised, and its earlier headers stay as they are.

**Tests.** `a_new_network_hides_new_keys_and_frees_a_card_of_a_thiefs_holds`, `so_does_one_that_is_raised_from_version_3`, and the ledger's `salt.rs`.
