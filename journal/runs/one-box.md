# One box

The results are in [docs/performance.md](../../docs/performance.md). This is how they were reached. Unless it
says otherwise, a figure is one run of 8 to 25 s on an otherwise idle 32-core EPYC without AVX-512 IFMA,
with 12 million accounts. Differences under 5% mean little.

## The highest rate

**Problem.** With no burn, four validators stopped near 174,000/s. Offered 400,000/s, they filled every
core, and about four fifths of the samples were in signature checks. The library has no vector code for
such a processor. Eight cores allow 20 µs a transfer at that rate, and a signature alone took 25.

Each row is at 90,000/s with no burn.

| Attack | A signature, µs | A transfer, µs | |
|---|---|---|---|
| None | 25.0 | 41.6 | |
| Keep freed memory for 10 s | 25.3 | 41.3 | dropped |
| Thin LTO and one code unit everywhere | 22.4 | 35.5 | dropped: the build took 315 s, not 157 |
| One code unit for the signature crates alone, called from code that is not generic | 21.4 | 34.2 | kept |
| And `ed25519-zebra`, on AVX2, where there is no IFMA | 19.9 | 30.5 | kept |
| And reading a level of the tree before copying it | 18.9 | 28.4 | kept |
| And thin LTO | 18.0 | 27.3 | dropped: the ratio did not move |

The tree's row cannot have changed the signature, so half of its gain is noise. Profiles on a Xeon say
that it helps: copying and dropping nodes fell from 10% of the samples to 7%. Building zebra for
x86-64-v3 gave 18.2 µs against 19.0, too little to give up portable programs.

Two libraries could split the validators if they ever disagreed. Both follow ZIP-215, and
`crates/protocol/tests` puts every edge case to both, on any processor.

**Result.** 240,000/s for a minute, and 280,000/s for 12 s, where the validators take 29 cores. So 400,000/s
is missed without IFMA. What is left is to write vector arithmetic of our own, or to have each validator
check only some signatures, which would change what a vote vouches for. With IFMA it held in two runs of five, and on a later day in none of four.

**A wrong guess.** The load tool called itself the bottleneck at 400,000/s, and its single courier task was
the suspect. It was only short of cores. It carries that rate on 0.6 of one, and was not changed.

## CPU over a signature's

With IFMA the ratio is 2.05 to 2.23 at 400,000/s, but 2.85 to 3.03 at 90,000/s, against a target of 2.5. Two
attacks went at the largest costs beside the arithmetic, both cache misses: the tree, above, and reading a
batch's keys in one loop (their share fell from 1.9% to 0.7%). They were not enough. At that rate the tree
still takes 10%, and changing it in place would save most of that ([state-tree.md](../state-tree.md)).

The same setting gave 2.22 once, before the second attack, on a machine so busy that batches probably grew,
and 2.8 to 3.9 three times beside other work. Only the three runs on a quiet machine are quoted.

## A hundred validators

**Problem.** At 3,000/s each validator had up to 417 MB, against a target of 400. The cores were full, so
execution fell 7 blocks behind and the p99 was 12.6 s. The burn took 25% of the samples, and signatures, in
small batches, over a third.

| Attack | Private MB | CPU a transfer, µs | p99 |
|---|---|---|---|
| None, 25 s | 417 | 117 | 12.6 s |
| No huge pages, with LTO, 15 s | 329 | 110 | 3.3 s |
| Zebra, and huge pages that the allocator may split, 15 s | 400 | 98 | 1.2 s |
| Zebra, and no huge pages, 15 s | 331 | 97 | 1.2 s |

Doing without huge pages cost a busy validator about 1 µs a transfer (29.2 against 28.4, in a run whose
signatures were quicker). So only a node with two cores or fewer turns them off. Gathering larger batches
was not tried: zebra's cost rises little on small ones (22 µs at 128, 26 at 16).

## The long run

A run of twelve minutes with three minutes' retention ended in the ninth, with an error in the tool. Only the
end of its backtrace was kept, which fits the task that copies blocks for the audit. That task rested two
minutes between rounds, so a round of over a minute would find its first block pruned. It now copies without
a break. That cause is likely and not proven.

At `a53e1bd` the full 30 minutes ran, with a clean audit of 162 million transfers. A first try that day was spoiled by
builds on the same machine, and found the bug in [after-an-outage.md](../after-an-outage.md).
