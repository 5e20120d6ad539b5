# A stale checkpoint's addresses hid those in node.toml

Found by the independent test of the fixes for second chains and changes. It broke R2, and was in no release.

**How it showed.** All validators moved, `epochs.json` was handed out, and they moved back. A wiped follower with that file and a correct node.toml never found them.

**Cause.** [The fix for moved validators](bug-empty-node-after-moves-or-a-choice.md) put a checkpoint's addresses first, and the transport has one address for a peer.

**Fix.** A node that hears from no validator tries the checkpoint's addresses, its own chain's and node.toml's, each for 10 s. It keeps an address while it hears from that peer and no later change names another.

**Cost.** Where those addresses differ, a node that was cut off from every validator may take 20 s longer to dial the right one.

**Test.** `a_wiped_follower_finds_validators_that_have_moved_back_since_its_checkpoint`.
