# The last resort

**Problem.** With more than f disks gone, the guide said to make a new genesis from the balances. Nobody had tried it. `tollway export`
asks for fresh balances, which take a quorum, so it waited 30 s and wrote nothing. And it writes no keys, which `genesis` needs.

**From the disk, not through the API.** A route that gives stale balances would be an exception to "fresh or refused" on the very nodes
that must not be believed, and would let anyone ask for every key. It would also need the node to run. `tollway export-state` opens a
stopped node's folder with the node's own store and snapshots, and so works on a backup too. The old network has to be stopped anyway.

**Settled by default, later blocks by height.** Only a settled state has a root that a quorum signed. But the k blocks after it hold
certified payments, so the command lists them and prints the option that includes them. That option is a height and not a switch,
because nodes stop at different heights, and operators need one command that gives them all the same root.

**Replay.** A transfer's signature covers the network's id, which covers the name. So an old transfer is a forgery on the new network,
whether or not it was included, and the test submits one that has not expired. The live ids therefore need not be carried over. The
danger is the opposite one: a client signs a payment in doubt again, and pays twice. Only a look-up on an old node prevents that, and the
guide says so. The name matters if no balance ever changed: with the old name and validators, the id would be the old one.

**Dropped.** Including blocks that were notarized and not seen finalized. One may have been certified by a node that is lost, but it may as
well have been skipped, and its senders told that their transfers had expired.

**Not done.** No command checks `proof.json`. Operators who have the blocks export for themselves and compare roots, and the rest need a
program that reads the wire format. The new genesis does not name the old network.
