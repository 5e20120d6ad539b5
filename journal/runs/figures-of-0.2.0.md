# Figures of 0.1.0 and 0.2.0

These stood in the manual until 0.3.0 was measured. The targets are those of that time, and several have been raised since.

## Conditions

12 million accounts, 500 ms blocks, k = 3, a 25 µs burn on every validator, a signature on every transfer, and votes and blocks synced to disk.
The *peak* is 90,000 transfers a second for 60 s or more. Traffic is open loop and uneven: one collector is credited by a third of the transfers, and one service sends 4,000 debits a block.
A p99 is the worst of the riders' and each hot sender's, and includes retries and the time lost at lying gateways. Every run's answers are audited.

- **Full:** 100 validators on separate virtual machines of 8 cores with AVX-512 IFMA and 1 Gbit/s. They are in five sites, 10 to 30 ms of round trip apart, with a load machine in each. A few machines lose two to five cores to other tenants.
- **One box:** 32 cores and 128 GiB, shared by the validators and the load.

Measuring has the commands.

## Targets

Figures are of 0.1.0 unless marked 0.2.0, and one run each unless more are given. [The journal](full-network.md) has the runs among 100. Those marked * are of [an earlier commit](figures-up-to-0.1.0.md).

| | Where | What | Target | Measured | |
|---|---|---|---|---|---|
| T1 | Full | p99 at the peak; at 30,000/s | 620 ms; 600 ms | 0.2.0: 607 ms over 60 s; 593 ms over 15 s | met |
| T2 | Full | Highest rate held for 60 s with a p99 under 1 s | 200,000/s | 0.2.0: 150,000/s for 20 s, at 648 ms. On slower machines, 133,000/s commit of 200,000/s | missed |
| T3 | Full | 33 fail at the peak, the next three leaders among them, and return 30 s later | p99 1 s over 120 s, and 750 ms from 3 s after the failure; no commit gap over 1.5 s | 0.2.0, killed: 1,180 ms; 756 ms; a gap of 2.2 s. While they are down, 824 ms from 3 s on | missed |
| T4 | Full | 33 lie together at the peak, in the way that hurts most | p99 1 s from 10 s after they begin; no gap over 3 s; no wait over 5 s | 0.2.0, `paid-flood,no-capacity,deny-holdings,no-votes`: 3.7 s over 20 s; 2.5 s; 7.3 s. `scatter,no-votes`: 889 ms; 1.1 s; 3.2 s | missed |
| T5 | Full | The last of 33 votes again, at the peak: after 30 s down; after a wiped disk or a divergence | 15 s; 30 s | 0.2.0: 10.8 s; 9.3 s for five wiped ones, with a minute of history | met with that history |
| T6 | 16 machines or more | 270,000/s offered for 12 s | 90% of the highest rate commits; worst wait 1.3 times that of first in, first out; another caller's p99 1 s | Worst wait 1.45 times* | missed |
| T7 | 16 machines or more | 60,000/s beside 120,000/s of junk | p99 within 50 ms of a run with no junk; no junk in a block | 68 ms more, without raced copies* | missed |
| T8 | 16 machines or more | With a 100 µs burn, the highest rate at k = 3 over that at k = 0 | 2.5 times | 2.4 times* | missed |
| T9 | One box, 4 validators | p99 at the peak; highest rate with no burn | 540 ms with IFMA; 600,000/s | 0.2.0: 556 ms, the median of three; 223,000 to 296,000/s. Both without IFMA | missed |
| T10 | One box, 4 validators | A validator's CPU for a transfer, with no burn, over one batched signature check | 1.2 times | 0.2.0: 2.2 times | missed |
| T11 | One box, 4 validators | 30 minutes at the peak | Under 2 GB a validator; memory and p99 level | 0.2.0: 2.2 GB after a minute, on the full network | missed |
| T12 | One box, 100 validators | 3,000/s | p99 1 s; 400 MB each; committing 60 s after launch | 0.2.0, without IFMA: p99 4.0 to 8.7 s, and 457 to 470 MB | missed |
| T13 | 8 cores, 4 validators | p99 with 50 ms blocks and no burn, at 30,000/s | 70 ms | 0.2.0: 74 ms | missed |
| T14 | 4 machines of 8 cores | Highest rate with no burn and a p99 under 1 s | 800,000/s | 400,000/s* | missed |
| T15 | 100 machines of 8 cores | p99 with 300 validators and no burn, at the peak | 1 s | | not measured |
| T16 | 8 cores | Highest rate over TigerBeetle's, with no burn | 1.3 times | 0.2.0: 0.63 times | missed |
| T17 | Full | The peak, from clients that know only five gateways | p99 700 ms | 0.2.0: 675 ms over 20 s | met |
| T18 | One box | A validator's disk for each old transfer, among 16; among 100 | 22 bytes; 4 bytes | 0.2.0: 20.2 bytes; 3.6 to 3.7 bytes, from the coder alone | met |
| T19 | One box, 4 validators | 200 million accounts at the peak: p99; a wiped validator votes | Within 10 ms of 12 million; 60 s | With 120 million, 599 ms and 2.2 GB | not measured |
| T20 | One box, 16 validators | Replace a validator, change the fee and roll an upgrade, under load | No commit gap over 1 s; no fare lost | 0.2.0, at 2,000/s: 695 ms with five down, and 3.6 s with five lying. No fare was lost | met without liars |

**With a third out, the figures depend on the slowest honest machine,** which every quorum then needs. In T3 and T4 above it had lost about 3 of its 8 cores.
Where it had lost 4 to 5, slightly earlier code gave about 980 ms with 33 down. On processors a fifth slower besides, `scatter,no-votes` gave 13.5 s and the paid flood 22 s.

A validator that cannot keep up adopts states that others have executed. In T1 and at 150,000/s, at least nine in ten executed every block themselves.

## The roofline

On the full network, for the median validator. The idle column and the µs are of 0.1.0, and the rest of 0.2.0. The floors are estimates, from the network's delays and from each part timed alone.

| | Idle | 90,000/s | 150,000/s | Floor |
|---|---|---|---|---|
| p99 wait, ms | | 607 | 648 | 537 |
| Intake, ms | | 1.4 | 2.8 | 1 |
| From a block's time to its commit, ms | 63 | 66 | 84 | 36 |
| Cores busy | 0.17 | 3.5 | 5.4 | |
| µs a transfer: execution, with its 25 of burn | | 28.7 | 27.9 | 25.7 |
| µs a transfer: checking signatures | | 6.1 | 5.8 | 2.3 to 3.4 |
| µs a transfer: frames, sockets and encryption | | 5.3 | 3.3 | 1 |
| µs a transfer: votes and certificates | | 0.9 | 0.9 | 0.3 |
| MB sent a second | 0.28 | 13.4 | 17.3 | 10.2 at 90,000/s |

Seven cores at those floors would carry about 235,000/s. The processor matters: a batched signature check takes about 5 µs with AVX-512 IFMA, and 18 µs without.

## The interfaces compared

Milliseconds for one whole call or command, from the quickest to the slowest of three runs (two for HTTP).

| | Count | Rust | TypeScript | Python | `tollway` | HTTP |
|---|--:|--:|--:|--:|--:|--:|
| Paying | 1 | 377 to 421 | 239 to 499 | 25 to 391 | 44 to 387 | 317 to 329 |
|  | 1,000 | 353 to 403 | 217 to 328 | 387 to 412 | 373 to 403 | 404 to 426 |
|  | 100,000 | 892 to 1,039 | 1,418 to 1,746 | 2,534 to 3,216 | 1,369 to 2,331 | 1,094 to 1,506 |
| Opening | 1 | 2,019 to 2,074 | 2,018 to 2,083 | 2,042 to 2,087 | 2,058 to 2,089 | 499 to 500 |
|  | 1,000 | 2,033 to 2,086 | 2,040 to 2,057 | 2,021 to 2,101 | 2,057 to 2,108 | 463 to 472 |
|  | 100,000 | 2,898 to 3,369 | 3,582 to 4,338 | 6,000 to 6,256 | 3,223 to 3,873 | 1,785 to 1,854 |
| Balances | 1 | 8 to 9 | 8 to 11 | 7 to 9 | 18 to 25 | 3 |
|  | 1,000 | 12 to 18 | 14 to 18 | 13 to 21 | 33 to 41 | 8 |
|  | 100,000 | 138 to 153 | 371 to 454 | 443 to 497 | 421 to 571 | 731 to 877 |
| Receipts | 1 | 6 to 8 | 5 to 7 | 6 |  | 2 |
|  | 1,000 | 8 to 10 | 18 to 23 | 13 to 29 |  | 7 to 14 |
|  | 100,000 | 336 to 415 | 819 to 1,042 | 1,349 to 1,543 |  | 940 to 1,442 |
| Lines of a statement | 1 | 1 to 2 | 1 to 2 | 1 to 2 |  | 1 to 2 |
|  | 1,000 | 3 to 4 | 7 to 11 | 6 to 10 |  | 5 to 14 |
|  | 100,000 | 216 to 382 | 477 to 725 | 1,011 to 1,217 |  | 605 to 657 |
| The feed | 1 | 1 to 2 | 1 to 2 | 1 to 2 |  | 1 to 2 |
|  | 1,000 | 8 to 13 | 14 to 17 | 20 to 27 |  | 7 to 13 |
|  | 100,000 | 422 to 435 | 691 to 1,238 | 1,939 to 2,395 |  | 933 to 941 |

A decline reached Python in 2 to 14 ms.

- **A payment waits for the next block,** up to 500 ms. An opening also waits three more blocks for its number.
- **HTTP does less.** It is JSON from a Python script that verifies nothing, signs beforehand, and does not wait for new
  accounts' numbers. Its receipts come from the feed.
- **At 100,000, Python takes 2 to 5 times as long as Rust, and TypeScript 1.3 to 3 times.** Both make each result's objects from
  JSON on one thread. In Python about half of that is the garbage collector.
- `tollway` has no command for many receipts. `tollway statement` and `tollway export` have not been timed.

The runs were on 12 cores of an AMD EPYC, shared by the client and four validators, with 500 ms blocks, k = 3 and no burn.
Python was 3.11, built without its own optimizations, and Node.js was 20. Each run draws new riders, of whom a few pay most
fares, and checks its answers. For one column:

    cargo build --release --bins --examples
    pip install ./sdk/python && (cd sdk/typescript && npm install)
    python sdk/python/bench/interfaces.py python    # or rust, typescript, command, http
