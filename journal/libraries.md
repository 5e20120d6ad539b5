# Which hand-written parts a library replaced

**Problem.** A review named five hand-written parts that a library also provides. Each library was tried or
read. It was taken unless it did the job worse.

| Ours | Library | Taken | Lines, tests included |
|---|---|---|---|
| The fuzzer's engine | `bolero`, then `proptest` | Yes | 119 to 102, then 115 |
| A token bucket | `governor` | Yes | 43 to 65 |
| The cache of open files | `quick_cache` | Yes | 83 to 91 |
| The store's cache of blocks | `quick_cache` | No | |
| `Peers::fetch` | `commonware-resolver` | No | |

We guessed that they would save a few hundred lines. Together they saved none, since the parts were short
and a library needs an adapter. What they bring is an algorithm that others maintain.

## Fuzzing

`cargo-fuzz` needs a separate crate and program for each target, which cannot reach private decoders and does not run
among the tests. It was not tried.

Under `cargo test`, `bolero` generates values and does not mutate a corpus. Random bytes get past none of our
decoders. So it generates up to three edits of a valid sample, and the seven kinds of edit are still ours, as are
the oracles. Five bugs were planted, and each engine had five runs of 20,000 inputs a target:

| Planted bug | Ours found it | `bolero` found it |
|---|---|---|
| An entry may omit a transfer beyond its batch's end | 5 | 5 |
| An entry's first index is not checked | 5 | 5 |
| A response's count of parts is allocated before it is checked | 5 | 5 |
| A position's index is added up unchecked | 0 | 0 |
| An entry's omissions need not ascend | 0 | 0 |

The last needs an entry with two omissions, and the sample has at most one. Why both miss the fourth was not
looked into. With no bug planted, all the targets took 0.27 s with ours and 0.28 s with `bolero`, on six threads.
A million inputs for each then found nothing.

Gained: a failure is shrunk to the fewest edits, and each run tries new inputs. Lost: a run is no longer the same
each time, though a failure prints its seed; inputs that survive are not damaged further; and two samples are not
spliced. It adds 14 packages to the lock file, for tests only. It is pinned at 0.13.4, since 0.13.7 requires
an `indexmap` older than `toml` allows.

**Then `proptest` replaced it.** A test run has to be repeatable, and `bolero` 0.13.4 cannot be: it seeds each input
from the operating system, and its seed setting only adds one input. `proptest` was already a dependency, takes a
seed for the whole run, and shrinks too. The edits and their odds are the same. The seed is 0 unless
`PROPTEST_RNG_SEED` is set. The five planted bugs were not tried again; the two careless decoders are still caught.

## Rate limits

`governor` was already a dependency of the transport. It reads the time from `Host`, so simulations repeat. Its
own waiting uses a real timer, so we sleep for the time that it names. It has no overdraft: a peer's server sends its
answer and then waits for the bytes, which gives the same rate.

## Caches

The open files suit `quick_cache`: an entry can be pinned while in use, and with a fixed hasher it evicts the same
files in each simulation.

Blocks do not suit it. It resists scans, so it keeps old entries and evicts new ones that have not been read yet. But
the newest blocks are the ones that clients and peers are about to ask for. We inserted 1,000 blocks in order into a
cache of 16 MiB, and counted how many of the newest that would fit were there, on average:

| Block | Would fit | Each read once on arrival | None read yet |
|---|---|---|---|
| 256 KiB | 64 | 64 | 2 |
| 1 MiB | 16 | 16 | 1 |
| 5 MiB | 3 | 2.5 | 2 |

A false read after each insertion would nearly mend that, but ours also finds a block that it has evicted while the
chain still holds it, through a weak reference. It scans 64 entries at most.

## Fetching from peers

`commonware-resolver` was read and not run. It differs from `Peers::fetch`, which is 30 lines, in ways that matter here:

- It asks one peer at a time for a key, and the next only after a timeout. We ask the next after a short delay and
  keep waiting for the first, so a peer that stalls cannot cost a view.
- It draws peers with replacement and retries until the caller cancels. Our callers give an order, and act on
  learning that nobody has the data.
- It serves every request at once, with no queue or byte limit for each peer. Ours would have to be rebuilt inside it.
- It takes Commonware's channels and a trait each for consumers and producers. Requests that are not fetches would
  still need `Peers::ask`.

## The queue of log lines

`tracing-appender` 0.2.6 was read and not run. Its lossy writer is our queue, but for the moments that the queue exists for:

- The only way to wait for the last lines is to drop its guard. If the queue is full, that prints to standard output, which under systemd or `2>&1` is the same full pipe. A node that has failed would then never exit.
- It passes over a write that fails, so lines for a reader that has gone would not be counted.
- The line that reports a loss would still need a writer of ours around it.

So `log_queue.rs` stays. It has 85 lines without its tests.
