# Calls with a short timeout never reach an old order's outcome

**Open.** It breaks C3. No answer is wrong, and no money is lost.

The black-box run `orders` repeats `tollway pay --order … --timeout 5s` until it gives a certain answer, 30 times at most, and kills a third of
the calls. A fifth of its orders are ten minutes old, so that their last attempt is expiring.

| Run | Replicas that never learned the outcome | Each had exited with 4 |
|---|---|---|
| `orders`, seed 90128, a debug build on crowded cores | 18 of 1,335 | 15 to 23 times |
| The same at e9c0747, a release build | 8 of 1,317 | 15 to 22 times |
| `orders`, seed 73128, at e9c0747 | 5 of 1,314 | 13 to 20 times, in 104 to 133 s |

All were of the ten-minute orders. In `fees`, one replica of 393 failed in the same way.

## The cause

A call keeps nothing for the next, even on the same client. It begins at the first attempt, and may sign each later one only after f + 1 absences of the one
before. So an order at its last attempt needs 20 such rounds in series, within one timeout. With the run's two cores full, a look-up took 0.14 to 0.3 s at the
median, and a call seldom finished within 5 s. Before any fault, the quickest took 1.6 s.

The manual says that such an order may need a longer timeout, and the default is a minute. But `Unknown` says only to call again, and its message does not tell this case from an outage.
An order that its payer cannot afford always comes to its last attempt, and `fares.py` asks after just those.

## What might mend it

Neither was tried.

- A client remembers the last attempt that it has proved absent, for each open order. An absence is final, so that is safe. `tollway pay` would save the absences with the payment.
- The timeout bounds each attempt that is already past, and not the whole call. A call could then take 20 timeouts.

`known_bug_calls_with_a_short_timeout_come_to_learn_that_an_order_has_expired` shows it with scripted nodes. The black-box run keeps its timeout.
