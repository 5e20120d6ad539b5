# Calls with a short timeout never reach an old order's outcome

**Fixed.** It broke C3. No answer was wrong, and no money was lost.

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

## The fix

| Option | Verdict |
|---|---|
| The timeout bounds each past attempt, and not the call | Not built. A call could take 20 timeouts |
| The client remembers how many attempts are absent | Built, but not enough: each run of `tollway pay` is a new client, and saving absences would bring back the storage that orders did away with |
| **Attempts that a committed block shows to have expired are signed and looked up together** | Built. Block times never fall, so such bytes are of no use to a liar. Any order now takes at most three rounds and one read of freshness, where it took 20 rounds |

The first attempt still goes alone, since it pays nearly every order, and so a new order costs no read of freshness. The clock only decides whether that read is worth making.

A round of 19 attempts takes longer than a round of one, so a very short timeout could end every call before the round. Those look-ups therefore run on after the caller
has had `Unknown`, for up to two minutes, and the client remembers their result. They can pay nothing. An attempt that could still be ordered is never signed after the deadline.
