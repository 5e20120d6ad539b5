# Root's `restore` to a new volume left a node that could not start

Found by the independent test of daily use. It broke O33.

**How it showed.** A new volume's top folder is root's. Root restored into it, with exit code 0. All that it wrote stayed root's, and the node ended with "Permission denied".

**Cause.** The node's user was taken to be the owner of `data`.

**Fix.** If `node.key` is a user's and `data` or `shares` is root's, `restore` refuses and gives the `chown`. It goes on if a node has already run there as root. It does not hand the folder over itself, since the user could link `data` to any empty folder of root's.

**Cost.** One more command after a new volume.

**Test.** `root_restores_to_a_new_volume_only_once_that_is_the_nodes`.
