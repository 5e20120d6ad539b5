# Before the cut, and the async threads, among 100

**The question.** Half of a transfer's wait passes before its cut. How much of that is lost to cuts that it misses, and why does it miss them? And do eight async threads cost a machine with stolen cores more in wake-ups than they gain?
Both depend on 100 lanes of uneven load, on clocks that differ, and on hosts that are slow to wake a core. One machine has none of those.

**The second question.** What does each change that followed gain by itself, in calm and with 33 killed, and what holds a fare in surges and under a flood once slices stay on?
