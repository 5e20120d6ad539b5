# What a transfer costs the client

**Problem.** The load tool took 4.9 µs a transfer, and about 9 in overload, on the cores that it shares with the validators. A loop with large requests and no retries takes 1.2.

## Where it went

`perf` on the example `volume`, which hands 200 signed transfers to a pipeline every 2 ms, on one core, against a lone validator. It uses the C library's allocator. In µs a transfer, from one profile each on a crowded machine.

| | Before | Now | What changed |
|---|---|---|---|
| Copying | 0.68 | 0.51 | A certificate of a whole request takes over that request's transfers. Vectors are made at their final size, and once |
| The allocator | 0.79 | 0.37 | A certificate's transfers are encoded into one buffer, where each had a kilobyte of its own |
| The queue and its trees | About 0.55 | About 0.15 | Transfers that come in order go in a ring, and only the others in a tree. What only refused transfers need is kept only for those |
| Hashing | 0.24 | 0.20 | Nothing |
| The rest: HTTP, the kernel, and moving a transfer's state about | About 2.1 | About 2.1 | Nothing |

| µs a transfer, in turn | Before | Now |
|---|---|---|
| Under the profiler | 4.36 | 3.34 |
| Without it, in runs that kept up | 3.50; 2.90 | 2.85; 2.38 |
| In runs that fell far behind, while other work had the cores | 3.17; 3.33 | 2.47; 2.27 |
| Offered 100,000 a second where blocks carry 60,000 | 5.64 | 4.62, under the profiler |

So about a fifth went. The changes were not timed apart, and the rig's load was not timed again.
**One more run of the new build paid only 17,403 of 400,000,** and ended after 96 s, as a large build began on the same cores. Both builds fell behind at that time, so the validator was probably starved. Its log was not kept, so that is not shown.

There is still one path: every transfer goes through the same queue.

## What stands in the way

The aim of 1.2 µs was missed. No function but copying takes over 0.12 µs, and about a third of the time is in a long tail that is probably paid for each request.
A transfer is 320 bytes, and is kept twice while it is under way, by the submitter and by the request that verifies its certificate. Sharing those, and keeping one record for a request's rows until one of them fails, is the next step. It is a rewrite of the submitter.

Paying by order is bound by signing, and in Python and TypeScript also by deriving each payer's public key from its seed, which costs as much again. [See below](#paying-by-order-from-python-and-typescript).

## A bounded load

`tollway-rig load --under-way ROWS`, and `bench` likewise, keep at most so many funded payments under way. Offered far more than the network carries, the load is then a closed loop, as other systems' benchmarks are, and nobody pays for refusals.
Waits are still counted from when a row was due, so they mean nothing in such a run. A little over two blocks' worth should do. The option has not been run.

## Paying by order from Python and TypeScript

`pay_each` turned all its orders into one request, and every outcome into a checked object. It now hands the engine 4,096 at a time, with at most 32 such parts unanswered. A session remembers 65,536 derived keys.
Python reads a paid transfer from the certificate only if `signed` is asked for, which took its own thread from 24 µs an order to 9 or 10.

Orders from 100,000 riders, of whom a few pay most, on one core against a lone validator, with a release build of the engine. Both columns have the new engine, so the remembered keys are in both.

| | Before | Now |
|---|---|---|
| Python, 100,000: µs an order, in turn | 52.5; 51.7 | 28.4; 31.2 |
| Python, a million: µs an order; MB | 58.2; 1,251 | 38.6; 342 |
| TypeScript, 100,000: µs an order, in turn | 34.6; 34.8 | 31.0; 31.5 |
| TypeScript, a million: µs an order; MB | 33.2; 1,802 | 31.9; 402 |

So Python pays 1.5 to 1.8 times as many, and TypeScript a tenth more at best: neither is doubled. The memory includes the caller's own riders and keys.
Signing and deriving keys are now 45% of the time, and over a third of that is one field inversion for each. Those could be shared by a batch, but only by an Ed25519 of our own. In TypeScript, converting to and from JSON is most of the rest.
