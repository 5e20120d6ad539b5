# One liar could stop the chain for minutes, by luring a validator into a slow snapshot

Found by an outside reviewer. It broke R2.

**How it showed.** A validator was cut off from the honest ones for a few seconds. The liar denied it a block, offered it a snapshot, served a chunk every 3.5 s, and stopped voting.
With 12 million accounts nothing committed for 647 s, though the validator's peers had the few blocks that it lacked.

**Cause.** Catching up waited for the download, and the download stayed with its first holders for as long as any of them delivered.

**Fix.** The download is a task of its own (`snapshots/fetch.rs`). Catching up waits 2 s for it and then goes on by blocks, takes the snapshot only if that arrives first, and drops
it once the node is current. And an offer has a turn of 8 s, after which all peers are asked again, so that a node which does need a snapshot finds the honest holders.

**Cost.** A node that is far behind may replay blocks while it downloads, and may hold the chunks of three snapshots. Not measured.

**Tests.** `a_validator_lured_into_a_slow_snapshot_catches_up_by_blocks_once_it_can`, on real processes with the lie `lure`, and
`a_liar_that_was_alone_in_offering_a_snapshot_holds_a_fetch_for_one_turn_at_most`.
