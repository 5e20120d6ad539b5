# `credential revoke` as root revoked nothing, and broke the next start

It broke S8 and R1. `restore` as root broke the start too.

**Cause.** Commands made their files as whoever ran them, and `revoke` never asked the node.

**Fix.** `durable`, through which commands make files and folders, gives what root makes in a node's or a network's folder to that folder's owner. A file that is replaced keeps its owner and mode, and `epochs.json` gets those of genesis. A node that root starts becomes its folder's user, unless root has run it before or that user cannot read its key.
A node writes a hash of the list that it goes by to `data/revoked-in-use`, and `revoke` waits for that while `data` is locked. The node now reads the list under that lock, so no start falls between the two.

**Not chosen.**

| Option | Why not |
|---|---|
| Every command becomes the node's user | It could then not read a backup or a credential of root's |
| Root's files always go to the owner of their folder | A backup or a new key would go to whoever owns the folder around it |
| `revoke` asks the API | It has no token for the credential, and may not know the origin |

**Cost.** `revoke` takes up to 2 s, and exits with 1 beside a paused node or one of 0.3.0.

**Tests.** `operating/owners.rs`. The test of owners needs root, and checks nothing without it.
