# `credential revoke` as root revoked nothing, and broke the next start

It broke S8 and R1. `restore` as root broke the start too.

**Cause.** Commands made their files as whoever ran them, and `revoke` never asked the node.

**Fix.** A command names the folder that it keeps: its `--dir`, the network's folder in which `pay` leaves notes, or a backup that the node's user has made. `durable`, through which commands make files and folders, gives what root makes there to the owner of `data`, or else of the folder around it. A file that is replaced keeps its owner and mode, and `epochs.json` gets those of genesis. A node runs as whoever starts it, and root's warns if `data` is a user's.
A node writes a hash of the list that it goes by to `data/revoked-in-use`, and `revoke` waits for that while `data` is locked. The node now reads the list under that lock, so no start falls between the two.

**Not chosen.**

| Option | Why not |
|---|---|
| Every command becomes the node's user | It could then not read a backup or a credential of root's |
| Root's files always go to the owner of their folder | A backup or a new key would go to whoever owns the folder around it |
| `revoke` asks the API | It has no token for the credential, and may not know the origin |

**The first form** guessed twice, and an independent test broke both guesses, which are gone.

- It knew a node's folder by a file such as `node.toml` in any ancestor. Any user can make one, even in `/tmp`, and was then given root's new keys and exports. It also skipped a folder that the node's group may write, where `revoke` still broke the start, and left root's files in a user's backup.
- A node that root started became its folder's user, unless `data/.hold` was root's. After a wipe it could not open root's `shares`, and it could never read root's TLS key. Both worked in 0.3.0. Refusing such a start instead would stop nodes that root runs on purpose.

A draft asked each file's own folder for the user after a wipe. `restore` then left one file root's in 1 run of 12, in a folder that another thread had made and not yet handed over.

**Cost.** As in 0.3.0, a user cannot start a node that root has run until its files are given back. `revoke` takes up to 2 s, and exits with 1 beside a paused node or one of 0.3.0.

**Tests.** `operating/owners.rs`. The tests of owners need root, and check nothing without it.
