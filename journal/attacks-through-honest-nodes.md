# Three attacks that made honest nodes do the harm

**Problem.** Someone outside the project attacked 4b02750. None of the three attacks broke a promise or sent much. Each got an honest node to
do something costly on the attacker's behalf.

Four validators on six cores of a busy machine, one run each. The liar is one of the four.

| Attack | Before | After |
|---|---|---|
| 300,000 unsigned openings a second at each gateway, beside 2,000 honest transfers | p99 6,495 ms, 1.06 cores and 665 MB a node | p99 532 ms, 0.28 cores, 168 MB |
| The same, naming a sender with nothing under way | p99 564 ms, 1.19 cores | p99 527 ms, 0.30 cores |
| A leader whose blocks make voters ask one another for junk and give up | 15 disconnections among honest nodes in 45 s, p99 9.2 s, longest commit gap 4.7 s | None, p99 1.5 s, gap 1.7 s |
| Headers without finalizations, then 16 look-ups of 8,192 rows that are never read | Longest proof 30,546 bytes. From 105 to 4,233 MB, and still rising | 338 bytes. From 96 to 127 MB |
| The same look-ups in a block with a short proof | From 68 to 152 MB | From 68 to 106 MB |

## Unsigned openings

The admission rule checks that a new account's key is a sound point of the curve. The mempool applied the rule to every row that named a busy
sender, as it was submitted, to save checking signatures in vain. So its one task did curve arithmetic for anyone.

The mempool now calls `Reserve::preview`, which takes the key to be sound, and a lint keeps `Reserve::judge` out of `core`. The key is checked once, on the
thread that checks signatures, and after every cheaper reason to refuse. The second row of the table is what that order saves.

## Late answers

A request was forgotten when its asker stopped waiting, so its answer counted as unasked. [attacks.md](attacks.md#left) had listed that as too small to use. It was not.

| Option, weighed on paper | Why not |
|---|---|
| Never charge for an answer | A liar could send 4 MB answers without end |
| A credit of bytes for each peer, earned by each request | A silent liar saves it up for one flood |
| Remember a peer's last few hundred requests | The attack makes thousands a second, and those that the transport drops push the real ones out |
| **Remember each request for 30 s, with the length of its longest honest answer** | Chosen |

A time limit is sound only if honest answers are not later. A peer's queue could hold a request for half a minute among 100 validators, so a
server now drops a request that has waited 4 s, by when its asker has given up.

Short answers to routine questions were charged too, though clients' reads decide how many are asked. They are now free.

## Long proofs

Three faults multiplied.

- **Headers were taken without finalizations, and nothing fetched those later.** Refusing such headers was not an option: a block that commits with its
  child has no finalization, so an honest answer can look the same. The store's index now knows which commits have none, which raised the data format
  to 2, and `node/sync/proofs.rs` asks for those of any run longer than 8. Asking every peer would make a run that truly has none cost n requests a
  second for good, so it asks one.
- **Every certificate had its own copy of the block's proof.** They now share it.
- **A look-up made all its certificates before it sent any,** and only answers of known length counted as unsent bytes. Now it finds the rows'
  positions first, and proves 256 at a time as the client reads. Keeping the batches, so as to make the Merkle paths one by one, would have held
  more memory than the paths do. JSON answers are streamed too, and every piece of a stream is charged.

The first version signed an absence in each step. A test that expects one for the whole request failed, and they are gathered again.

## Left

- The leader in the second attack still loses its own view, which is the gap of 1.7 s.
- A voter is charged for the requests that such a leader makes it send. Among four that stays within the rate limit. Among 100 it has not been tried.
- A node that restarts forgets what it asked. It may charge a peer for the answers to its last 4 s of requests.
