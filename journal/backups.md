# Backups

## The problem

A follower had to be stopped to be copied, and a validator's `data` could be put back with its old votes. Rebuilding lost
shares makes the validators read all history, so a small network needs a cheap backup most.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Votes | Copy five named folders and nothing else, so a restored validator is a wiped one. Restoring a node's own backup also removes any mark that its key is unused | Copying all but the journal: each new file about votes would have had to be remembered |
| A consistent copy | Copy files as a crash would leave them, which a node already survives. Shares go last, so a block that is pruned meanwhile is in one | Asking the node to pause, which delays votes |
| Layout | One index, and parts of 16 MB named by their hashes. Damage shows, a growing file sends only its end, and a run that was cut short resumes | A mirror of the files: multipart uploads, no checksums, and no moment at which it is whole |
| Deleting | Only what the node has given up. A node with fewer headers than its backup is refused | Mirroring deletions, with which a scheduled run after a lost disk destroys the backup |
| Restoring while it runs | Fetch into folders of their own, and rename under the node's lock at its next start | Adding files to a running log, which reads names only at a start |
| Credentials | Three variables, checked before any client exists | The library's own search, which ends at a cloud's metadata address |

## Limits

- The index is one JSON file, rewritten by each run. At 30,000 transfers a second it grows by about 250 MB a year (computed).
- A run trusts parts that are listed. Rot in the backup shows only at a restore.
- Speed was not measured.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Backup and restore

```sh
tollway backup /mnt/backups/node --dir node         # while it runs, as often as you like
tollway restore /mnt/backups/node --dir node

export AWS_ACCESS_KEY_ID=… AWS_SECRET_ACCESS_KEY=… AWS_REGION=eu-west-1
tollway backup s3://BUCKET/PREFIX --dir node        # add --endpoint URL for another server than Amazon's
```

- **A backup has** the node's shares, blocks, headers, epochs and snapshots. It has no key, no settings and no votes, so a
  restored validator waits as a wiped one does, and cannot sign twice. It is not encrypted. Run both commands as the node's user.
- **A backup only gains.** `backup` checks each file that it copies, and sends only what has changed. What the node has lost
  or damaged stays in the backup. Blocks leave once their `retention` is over: a validator's once the backup has
  their shares, and a follower's once it has seen the validators seal them. A sound second share never leaves. It keeps the two newest sound snapshots. A run that is cut short, or that another overtakes, leaves the last one whole.
- **Exit code 0 means that it restores.** Each run reads the whole backup back, and mends damaged parts from the node. For a
  large one, give most runs `--no-read-back`, which notices only parts that are missing or of the wrong length. What was damaged
  or lost in the node before it was first copied makes the exit code 1, until the backup has a sound copy.
- **`restore` fetches what the node lacks or has damaged,** checks it, and takes nothing from the node. A damaged file that must
  make way goes to `data/set-aside`, which you may delete. A file of blocks that cannot be read beyond the end of the
  backup's copy stays, and makes the exit code 1. A part that cannot be read costs no other, and makes the exit
  code 1, as does an index that fails its checksum and has no sound copy. What is lost shows in the node's `gaps`, unless it has another copy.
  A node that is running takes the files at its next start. From another node's backup, a node that has blocks
  takes only shares and headers. From another chain's, or one with a block that its `choice` gives up, it takes only shares.
- **Bad sectors and full disks.** `backup` copies the sound sectors of a file of blocks or a share, and exits with 1. An interrupted `restore`
  goes on where it was, unless a node has started on a nearly full disk and removed what it had fetched. A start with no room
  for restored files leaves them to the next. After a restore of blocks, a follower asks the validators again before it prunes.
- **S3 needs keys** in those variables, and `AWS_SESSION_TOKEN` if they are temporary. No profile or instance role is used.
  On a server that ignores `If-Match`, let no two runs overlap.
- **Memory:** both commands hold 128 MB of files at a time, or the largest snapshot or share.

| `backup` exits with 1, and says | Do this |
|---|---|
| The node is behind its backup | It lacks the header of the backup's last block. Restore it, or let it catch up |
| A copy of the node would not restore | It lacks a header since the last backup, or a block since its last snapshot. Let it catch up. If no peer has those, back up to a new place |
| They are of two chains | After a choice, back up to a new place |
| Files are damaged in the backup | The rest is up to date, and the node has no sound copy. Start a new place, and keep the old one until the node has no `gaps` |
| It would need peers to restore | The rest is up to date. A node finds a damaged block only by reading it, so run `tollway export` on it. For a file of `data/epochs` or a header, restart it. A share is made again once the node has checked it. Wait until it has no `gaps`, and back up again |
| That place has parts, and no index | Try again. If the index and its copy are lost, back up to a new place |

Three rules keep wiping, and restoring by other means, safe. Recovery gives the reasons.

1. **Never run one key on two machines.** The lock protects only one folder.
2. **Restore only `data/`, and leave `progress/` as it is.** A validator notes its last vote there, and so notices an
   old or empty `data/`. Restoring both hides the loss, so keep `data/` on a
   volume of its own.
3. **Wipe one validator at a time, and only while `spare` in `/v1/status` is 1 or more.** Before the next, wait until
   the one that you wiped shows that itself, and `"voting": true`. Another node's `spare` may be 8 s old. Each wipe is
   also a restart, so check that the chain can spare it.

A validator that has lost data votes as soon as it has a recent state, and fetches its history afterwards. So `voting`
does not say that another disk may go. `spare` does: it is how many more disks can be lost with no history lost, even
if f validators lie about what they hold. One that is down or behind holds nothing for this purpose.

If the node's folder is read-only, make `progress` a link to a writable folder outside `data/`. Otherwise the validator
warns, and runs without the note. Do the same for `shares`, which otherwise goes in `data/`. A validator does not start
while either link leads nowhere.

| What | Back up | If it is lost or damaged |
|---|---|---|
| `node.key` | Once, offline | That validator counts among the f until it is replaced |
| The network's folder, `accounts.csv` with an export's `proof.json`, the cards | Once | Copy the folder from any operator, and check the id. Get each card from its operator |
| `node.toml`, `revoked.txt` | After each change | `join` again, with `--address` for a follower without its card. Before the first start, list the followers again and copy any `choice` line from another operator |
| `accounts.keys` | With the network's folder | The node stops, and says so. It maps the file, so a `cp` over it stops the node too. Copy the file from any operator, and start it |
| `accounts.balances` | With the network's folder | A node with a snapshot warns, and runs. One without waits for a peer's, as `activity` says. Copy the file from any operator, and restart |
| A validator's `data/` | No need | Start it. It fetches and checks a snapshot, the headers and its unexpired blocks |
| A validator's `shares/` | With `tollway backup` | It makes the shares again |
| A validator's `progress/` | **Never back it up or restore it** | It is written again with the next vote |
| A follower's `data/` | With `tollway backup`. It is the only copy of what validators of 0.1.0 pruned, until they have fetched that again | It fetches its blocks from other nodes |

**To copy a follower by hand,** stop it first. You may leave out `data/statements`, which it rebuilds. Put the copy back
with `cp -an`, since it may be damaged or cut short. The node uses both sets of files, and stops if they are of different chains.

**To archive,** `tollway export`, with a credential, writes the ledger as CSV files. It
never replaces an earlier export, so give each its own `--out`. With `--through` it ends at that block, and leaves out
`balances.csv`.

#### Missing blocks

`gaps` in `/v1/status` lists the blocks that a node should have and lacks. It asks its peers for them without end, and a
read that needs one is `not_ready`.

If no running node has them, or a file is damaged, which `cp -an` does not mend:

1. Copy any follower's backup, and remove `data/owner` from the copy, since a node refuses another node's folder.
2. Start it as a further follower. The others fill their gaps from it, and check each block.
3. Before you stop it, run `tollway export` on the mended node, and wait until that node shows no `gaps`. Damage to
   whole blocks is found only by reading, and an export reads every one.

If the blocks are gone for good:

1. With every other node running, wait until `gaps` stops shrinking. After the next step a follower no longer fetches
   them, though a validator does.
2. Set `history.first_height` to the `earliest_height` of the status, the same on every validator. The gap is then `pruned`.

Those blocks' ids are lost with them. So that none is paid twice, a transfer that expires within two longest lifetimes
after block `first_height` is refused as `not_ready`, and the validators vote for no block that holds one. If a validator
without the setting takes one, the others leave its lane out until that expires, and leaders change more often meanwhile.

Blocks and statements below the gap stay, and `until_height` and `export --through` read them. The last k of those
blocks have no `state_root`, since the gap carried it.
