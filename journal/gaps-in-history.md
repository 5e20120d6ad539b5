# Gaps in history

**The problem.** With two followers and `--retention 30s`, one was stopped for 150 s under 500 transfers a second. It came
back through a snapshot, answered 410 for block 60, which the other had, and gave an account with five credits a 200
with no lines. There were four causes:

1. Followers had no address in `node.toml`, so two of them never connected.
2. The statements covered one run of blocks, and began a new one above a gap.
3. `pruned` meant "below the highest unbroken run", whatever the retention.
4. The checker judged a statement only within the heights that the statement itself claimed, and fault runs had one
   follower and no outage longer than the validators' retention.

**One rule for what a node owes.** Pruning, filling, refusals, the status and the metric all ask `Retention`. Remembering
"pruned below h" on disk would have been simpler to read, but a wiped node has no such record, and a changed retention
makes it wrong. So the floor is worked out from the times of the kept blocks.

**How to fill.** These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Never take a snapshot on a follower | It would answer nothing for as long as the replay takes, and for ever if a block is gone. |
| Downwards from the top of the gap, as before | Peers prune from the bottom, so the blocks most at risk come last. It also stops for good at the first block that nobody has. |
| Upwards, trying each block | With one dead peer each failure takes 4 s, so it can trail the peers' pruning and get nothing. |
| Ask peers what they keep, then headers down and blocks up | Chosen. It costs one new request. |

**What a statement says at a gap.** A short page with a `next` at the gap would be truthful, but a client that reads one page would take
it for all. So a 200 is exactly what a follower with no gap would give, and anything else is refused. `until_height` exists so that lines
below a gap can still be read. Making statements as fresh as balances would have been one rule fewer, but they trail by ten blocks at a third of the peak,
and would be refused all through rush hour. They must only reach the height at which the node last caught up.

**A gap that nobody has** is never given up by the node, which cannot know that no backup exists. The operator ends it with `first_height`.

**After.** The same scenario leaves a gap of 179 blocks, which is filled 3 s after the follower starts. Until then the
statement and block 60 are 503, and then the statement has its five lines.

**Left open.**

- Nothing reads old blocks to find damage, so two followers could lose the same block unnoticed.
- Blocks are asked of peers in random order, though the survey said who has them. With 100 validators that have all pruned, filling
  from one follower will be slow. It was not measured.
  Asking the offering peer first was dropped: a liar could offer everything and then answer each request just in time.
- A round still grows with the number of gaps, and a liar that really has an old gap's blocks can split it by serving only some.

## Corrected after review

**False offers.** Every offer was tried, oldest first. With 33 liars offering 16 runs each inside a gap that nobody can fill,
528 failed fetches came before a newer gap. Now the gaps take turns, with three offers each from random peers, and one comes
before it. The price: if one honest peer among those 33 has part of a gap, it is picked about once in 11 rounds.

**Stale statements.** Reaching the height at which the node last caught up was too weak: a follower that was cut off
said "no more lines" for ever. Losing touch now counts as being away, and statements may trail by at most 30 s of blocks.
That figure is a guess, six times the lag seen at a third of the peak. A follower that trails by more refuses open-ended statements.
