# What the fixes cost

The [bugs](README.md#bugs) were fixed after c475940, together with the change to [long terms](leaders.md). Each bug's file has its own cost. This page has them together.

## Speed

SPEED

## Formats and protocols

What clients sign and verify is unchanged, and genesis is still of version 2. Nodes of c475940 and of today refuse one another and one another's `data/`, so upgrading takes
[a new genesis](../docs/operating.md#the-last-resort-a-new-genesis).

| What | Change |
|---|---|
| Between nodes, now version 3 | Long terms. A leader may propose the last block again, so a finalization's view can be later than its header's. New requests about history and proofs. The block after a `choice` has another hash |
| The block log, now format 4 | Its files are tied to their network, and its index is paged |
| `data/` | New: `owner`, `not-voted/`, `landmarks/` and `votes-set-aside-N/`. The index of statements has a new layout |
| A node's folder | `keygen` leaves `key-is-new` |
| `export-state` | The second column is `exported_balance`, and `proof.json` has `leaves_out_transfers` |
| A saved opening | It keeps `opened` |

## Defaults and behaviour

| What | Was | Is |
|---|---|---|
| `retention` | 12 minutes | For ever. Pruning waits for a listed follower, and takes statements with it |
| A payment's wait | | One more round trip to a quorum, and one more sync |
| A wiped validator | Voted, and then fetched its history | Fetches it first |
| `join` | Took any genesis | Needs the operator's own accounts, and the fees if they are not the defaults. A copied or kept key needs `--first-time` |
| `export` | Replaced an archive | Refuses |
| A bad signature | `Refused`, exit code 3 | `Unknown`, exit code 4 |
| A balance | One node | Asks every listed node first, and needs f + 1 |
| The rolling restart, and `QuorumAtRisk` | `tollway_validators_heard` | `tollway_validators_voting` |
| The Python client | Followed proxy variables | Ignores them |
