# `join` again needed a file that the backup omits

Found by an outside tester. It broke O4.

**How it showed.** With only `node.key` restored, `join` failed for want of `card.json`, which `keygen` would not make again. For an IPv6 address it also wrote `listen = "0.0.0.0:…"`, where nobody could reach it.

**Cause.** The card was the only source of the node's port, and the family of the address was ignored.

**Fix.** A validator's address is taken from the network's folder, and a follower's from `--address`. An IPv6 address listens on `[::]`.

**Cost.** None.

**Test.** `a_node_joins_again_with_only_its_key`, in `crates/cli/tests/operating/ceremony.rs`.
