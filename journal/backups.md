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
