# `status` and `doctor`

**The problem.** A reading of the manual as a new operator found no command that says whether a node is well. A mistake in `node.toml` was found by restarting, and a coming change only in the log.

| Question | Options | Choice |
|---|---|---|
| How a command finds the running node | By `node.toml`. But that may be the broken file, and a private node whose default port is taken picks any. A Unix socket in the folder has a limit of 108 bytes on its path, and troubles copies | The node writes its address in `data/status-url` |
| Where the new facts go | Fields of `/v1/status` would reach every client and both SDKs | Metrics, which the alerts need anyway. `status` reads both |
| How `doctor` checks files | Copies of the node's checks would drift. Starting the node would write | `daemon/checkup.rs` calls the node's own loaders |
| What root sees | Comparing owners and modes misses groups, access lists and the folders above | Root becomes the node's user, with its groups, before it opens anything |
| What is a fault | If a peer that is down were one, every node would be unsound in each rolling restart | Only what keeps this node from starting or working, or shows its key. A running node that can reach no quorum has a fault, and a stopped one warnings |

**What it cannot see.** It runs outside the unit, so it misses what `ProtectSystem` or a limit on open files would do. It dials outward only, so a firewall that keeps callers out shows in the *others'* reports.
It times syncs, and cannot tell whether a disk lies about them. Peers do not tell their clocks. So a slow clock shows by the last block, a fast one only by how old new blocks seem, and otherwise there is the kernel's word that NTP runs.

**The commit in `--version`** comes from a build script in the program's own crate, so a new commit rebuilds only that. It does not say whether the tree was changed: that could be kept true only by running the script at every build.
