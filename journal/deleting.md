# What lets a block be deleted

## The problem

Two losses were reproduced on real processes. `backup` dropped its only file of some blocks, because a share of an abandoned chain had the same heights.
A follower on a full disk deleted blocks that had been copied back, because of a note from before the validators lost them. Earlier fixes of this kind had each added a rule to the notes.

## The rule

Nothing is deleted on a height or a remembered note. It takes a matching hash, or a quorum's answer of the last 8 s. Every deletion was read against that:

| What is deleted | It rested on | It rests on |
|---|---|---|
| A running follower's blocks | The last poll, however old | A poll of the last 8 s, which only a current node makes |
| A validator's blocks | An `.agreed` mark of any age, and its share's name | Such a poll too, and its own shares read in whole since it started. The mark only says that its manifest is the quorum's, which cannot change |
| Either, at a start on a full disk | Notes and marks, with no peer | Claims that it asks for then, from validators that give the same header above those blocks |
| A backup's blocks | Any share with those heights, or the follower's notes | Shares whose last hash is in the headers, if they are enough to decode. Otherwise the node's answer of the last 8 s, and for a validator one such share |
| A backup's damaged second share | A sound first share | That, and the same answer |
| A second share, a share of an older code, a share that a quorum coded differently | A quorum's manifest hashes, asked for then | Unchanged |
| A share's older generation, in a node or a backup | A sound file of the same share and hash | Unchanged |
| An unfinished share | No file of it opens | Unchanged |
| A snapshot | Two newer sound ones, or a header that rules it out | Unchanged |
| A backup's parts | No entry of the index names them | Unchanged, but [a damaged index](bugs/bug-old-index-restores-nothing.md) must first account for them |

`Expiry` in `core` says which blocks have expired, and `Claims::released` which of them the answers release.

## Options

None but the chosen ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| All validators' disks fill together | Each answers the two questions while it waits, without writing | Keeping the marks for that case, which is the same loss at a validator |
| No quorum answers such a start | It goes on after 8 s, and stops if a write fails. The service restarts it | Waiting for good: a node with the only copy and a little room would serve nobody |
| How `backup` gets an answer | The node overwrites one small file after each poll, with the time and no sync | `spare` over HTTP, which needs the node's address and certificate. Never dropping a follower's blocks, so that its backup outgrows any disk |

## Cost

- A stopped node's backup keeps its expired blocks until a run finds the node running, unless its shares decode them alone, as among up to three validators.
- A node that is catching up prunes nothing. It holds at most one `retention` more than before.
- After a restart, a validator reads each share once before it prunes that segment.
- A start on a nearly full disk can take 8 s longer.

## Tests

In the simulation, `full_disks`. With real processes, `a_share_of_an_abandoned_chain_lets_no_block_leave_a_backup`, `a_validator_keeps_the_blocks_of_a_share_that_has_rotted_since_it_was_sealed`
and `blocks_that_the_validators_have_sealed_leave_a_follower_and_then_its_backup`.
