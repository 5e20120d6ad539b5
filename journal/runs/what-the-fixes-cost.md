# What the fixes cost

The [bugs](../bugs/README.md) were fixed after c475940, together with the change to [long terms](../leaders.md). Each bug's file has its own cost. This page has them together.

## Speed

c475940 against the code with most of the fixes, alternately, three runs each, on one idle machine of 32 cores with 12 million accounts:

    tollway-rig bench --validators 4 --round-trip-ms 20 --rate RATE --seconds SECONDS --init-arg=--burn-rounds=12000

| Load | Figure | Before | After |
|---|---|---|---|
| 30,000/s for 25 s | p99, ms | 596; 593; 595 | 623; 623; 620 |
| | CPU a transfer, µs | 58.0; 56.5; 58.5 | 61.9; 62.2; 59.5 |
| | Private memory, MB | 688; 695; 714 | 720; 713; 725 |
| 90,000/s for 25 s | p99, ms | 631; 635; 635 | 665; 666; 665 |
| | CPU a transfer, µs | 54.2; 55.1; 55.2 | 55.8; 56.1; 54.9 |
| | Private memory, MB | 1,061; 1,022; 1,001 | 1,058; 1,089; 1,113 |
| | Blocks on disk, MiB | 255 each time | 255 each time |
| 300,000/s offered for 15 s | Transfers a second | 130,188; 126,055; 135,769 | 127,287; 127,344; 125,929 |

So the p99 rose by about 30 ms, and CPU by 7% at the lower rate. The other ranges overlap. Which fix costs the 30 ms was not isolated, but each payment now waits for one more round trip and one more sync.

The same was timed again at 6f886dd, a few small fixes before the end, with much the same result, but 9% more CPU at the lower rate:

| Load | Figure | Before | After |
|---|---|---|---|
| 30,000/s | p99, ms | 595; 592; 593 | 622; 625; 621 |
| | CPU a transfer, µs | 58.6; 56.7; 57.1 | 63.3; 64.1; 61.3 |
| | Private memory, MB | 703; 723; 695 | 722; 715; 715 |
| 90,000/s | p99, ms | 633; 642; 635 | 672; 671; 665 |
| | CPU a transfer, µs | 55.0; 56.8; 54.8 | 58.0; 57.4; 55.8 |
| | Private memory, MB | 1,104; 1,088; 1,071 | 1,133; 1,104; 1,024 |
| 300,000/s offered | Transfers a second | 129,880; 125,000; 123,175 | 124,506; 129,661; 122,491 |

The last row is the rate under overload, not the highest that is held. No run was long enough for the old default to prune: by arithmetic, a day at 30,000/s now takes about 300 GB on each node, where 12 minutes took 2.4 GB.
Nothing was measured with 100 validators, or on separate machines.

## Formats and protocols

What clients sign is unchanged, all that they verified still holds, and genesis is still of version 2. Nodes of c475940 and of today refuse one another and one another's `data/`, so upgrading takes
[a new genesis](../../docs/operate/disasters.md#the-last-resort-a-new-genesis).

| What | Change |
|---|---|
| Between nodes, now version 3 | Long terms. A leader may propose the last block again, so a finalization's view can be later than its header's. New requests about history, ancestors, first starts and signed heights. Answers for the lease say how slow the disk is. The block after a `choice` has another hash |
| The block log, now format 4 | Its files are tied to their network, and its index is paged |
| `data/` | New: `owner`, `blocks-label/`, `not-voted/`, `debuts/`, `headers/`, `blocks-damaged/` and `votes-set-aside-N/`. The index of statements has a new layout |
| A node's folder | `keygen` leaves `key-is-new` |
| `export-state` | The second column is `exported_balance`, and `proof.json` has `leaves_out_transfers`. It reads `data/votes` too |
| A saved payment | It keeps `signer`, and an opening `opened` with its checksum |
| The API | New: `GET /v1/freshness`, and `lane_open` in the status. `/v1/certificates` answers `unknown_account` for an unknown sender |

## Defaults and behaviour

| What | Was | Is |
|---|---|---|
| `retention` | 12 minutes | For ever. Pruning waits for a listed follower, and takes statements with it |
| A payment's wait | | One more round trip to a quorum, and two more syncs side by side, of the log and of the header |
| A wiped validator | Voted, and then fetched its history | Fetches it first, and waits half a second more if its last block is not recent |
| `join` | Took any genesis | Needs the operator's own accounts, the validators' cards, and the fees if they are not the defaults. A copied or kept key needs `--first-time` |
| `export` | Replaced an archive | Refuses |
| A bad signature | `Refused`, exit code 3 | `Unknown`, exit code 4. An intact saved payment gets 3 once it has expired |
| A failure of `pay` or `resolve` beside a saved payment | Exit code 1 | Exit code 4 |
| `TOLLWAY_GENESIS` with a `--dir` of another network | The variable won | Refused |
| A balance | One node | Any one node, which relays a quorum's signed heights |
| The rolling restart, and `QuorumAtRisk` | `tollway_validators_heard` | `tollway_validators_voting` |
| The rolling restart's last step | Waited for `voting` | Also for `lane_open`, which takes 4 s more |
| Headers | Pruned with their blocks | Kept for good: 52 MB a day |
| A leader's bound, on disks slower than about 20 ms a sync | Seven of the validator's own syncs | Up to 32 of the quorum's |
| A validator whose journal has made no sync for 5 s, after one of 250 ms or more | | Syncs the copy of its last vote, to time the disk |
| A leader | | Builds on at most one block that is not finalized |
| Wrong `accounts.balances`, with no snapshot | The node exited | It waits for a peer's snapshot, and says so |
| A disk that is slow only at making files | Counted as quick | Counts as slow, which lengthens the leaders' bound |
| A statement with `until_height` | Claimed every block of the index | Claims none beyond that height |
| One page of a longer statement | Claimed every block of the index | Claims those from its `height` to its `next` |
| Clients' threads | | Have the priority of execution, so the API answers more slowly on full cores |
| A pipeline's timeout | Began with the call to `send` | Begins once there is capacity for the transfer |
| Asking an address for another absence | Used the same connection | Uses a new one. Rust opens up to four more to a node |
| A client's first burst | Sent at once | Begins with 1,024 rows in Rust, and 256 in Python |
| Python's `deliver`, at a node that is `not_ready` | Only submitted | Also looks up what has expired |
| The Python client | Followed proxy variables | Ignores them |
