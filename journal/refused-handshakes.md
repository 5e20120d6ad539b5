# A peer that refuses the handshake, and a key that has run

**Problem.** The handshake covers the peer protocol's version and the network's id, and the transport treats a failed one as a peer that is down. So validators that were wiped and given a new program saw no node
that remembered the chain, though a listed one of the old version was running. They began it again under the same id, and nothing was logged.

**Choice.** Three guards, since each misses a case that the next covers.

1. [The note of the last vote](restored-backups.md) keeps a wiped validator from beginning, whatever its operator says. A folder of the first release has no note.
2. `begin` needs proof that the key is unused: the mark from `join`, or a journal. Without either, the operator has to add `--first-time`. A test network has no `begin`.
3. A validator without that proof listens for 3 s, and does not begin once a listed peer has failed four handshakes in a row.

At first a validator with that proof did not listen. But a copy of `data` from just after `join` has the mark too. With three of four put back on such copies, and the fourth still running 0.1.0,
a plain `begin` made a second chain. So on a real network such a validator listens as well, and after a refusal `begin` names the peer and needs `--first-time`.

A wrapper around the library's handshake sees both directions. That matters, because only one of two validators dials, and none dials a follower.

| Option | Why not |
|---|---|
| Say the version before the handshake, to name the cause | The first release would not send it, and that is the peer to be found. So the message lists the possible causes |
| Let any refusal hold back any validator | One liar, or one wrong genesis among a hundred, could keep a new network from beginning |
| Forget a refusal once the peer falls silent | Stopping the old node in order to upgrade it would begin the second chain |

**Limits.** A caller's key is only claimed, so a stranger who reaches the peer port can cause a false report, and hold back a validator that has no journal. A wiped test network with no notes
still begins again if the old node is down throughout. One that `init` wrote again from the same seed does so even if it is up: to listen would add 3 s to the first start of every test network.

**Tests.** `no_restart_begins_a_real_network_again`, `validators_that_look_unused_begin_beside_a_refusing_peer_only_if_the_operator_insists`, `wiped_validators_are_not_begun_until_a_peer_that_refused_their_handshake_has_connected` and `a_wiped_test_network_does_not_begin_again_while_a_follower_refuses_its_handshake`.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Beginning

**Never put `begin` in a script or a unit, or run it for a genesis that has had a chain.** The old certificates stay
valid, and any one of them halts the new chain. To start afresh, make a genesis with another `--name`.

The node keeps `begin` only in memory, so no restart can begin the chain again, and a validator that restarts before the
first block has to be told again. A node with `test_network = true`, which `init` writes, needs no `begin`.

`begin` exits with 0 when there is nothing more to do. With `--json`, `outcome` is then `told`, `told_already` or
`chain_has_begun`. It exits with 1 if the node is not running, is still starting or is not a real network's validator,
and where the chain may have run before:

| The validator | `begin` |
|---|---|
| Has a vote in `progress/` that its `data/` lacks | Is always refused. So is `join --first-time` |
| Has neither votes nor the note from `join` in `data/`, as after a wipe or with a copied key | Needs `--first-time`. Give it only if this genesis has never had a chain |
| The same, and a listed peer has refused its handshake | Is refused until that peer connects, or the validator restarts. The peer may run another version, and have the chain. A test network waits too |
| Has that note or votes, and a listed peer has refused its handshake | Needs `--first-time`, since its `data/` may be an old copy. Ask that peer's operator first. A test network does not wait |
