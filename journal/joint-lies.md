# Lies that the liars tell together

The tests of lies ran 10 validators with no delay, and their liars broke rules that got them caught. Five attacks
that break no rule went unseen. They are now [lies](../crates/rig/README.md#lying-validators), with three more suspects.

**They begin with the first batch that a liar sees.** Begun at launch, `scatter` could stop the chain before the
load started. A control file would not work in the simulation, and a fixed delay would have to guess the launch time.

**Their transfers are really valid,** so some are ordered. The audit is told which accounts the liars pay from, and
allows transfers that no row accounts for from those alone.

## Against commit 20e3bd5

Round trips of 20 ms and f liars, on 32 cores that other work kept at a load of 35 to 270. So the times are rough.

| Lie | Validators | What happened |
|---|---|---|
| `scatter` | 31 | A commit gap of 10 s, and payments that were never ordered |
| `bury` | 31, blocks of 1 s | A p99 of 15 s |
| `stuff` | 7 | A follower and a recovering validator each grew by over 1 GB in about 12 s. A voting one grew by 72 MB |
| `hoard` | 4 | 3.2 cores and 407 MB of one victim |
| `bad-votes` | 13 | 4 liars made one validator search its votes 16 times in 20 s |
| `minority-block` | 4 | 220 MB stored for 20 turns. A stored block gives back the credit that bounds batches written ahead |
| `fill-pool` | 16, 31 | No harm shown. Bursts of 24,000 and 32,000 at one gateway were ordered in about 3 s |
| `slow-snapshots` | 52 | Not measured. By the code, it needs 16 liars who answer before any honest peer |

The tests of the last two have not been seen to fail for the harm that they bound.

## A wrong guess

On 31 validators `bury` first left 15,000 batches at a victim, short of the 16,384 that fill a report. More batches
ahead of the burst, to keep the victim busy, did not help. The last of them was probably checked together with the
start of the burst, which charged the lane early. Batches of openings are long enough to be checked alone, and worked.
