# `hold` exited with 0 and held nothing

Found by the independent test of the clients. It broke F6 and F7.

**How it showed.** A tap-in was killed after it was ordered, and its hold was captured. The next equal one gave the name of that hold.

**Cause.** Only changes of control counted as something that can be undone.

**Fix.** An unfinished hold is made again if f + 1 nodes, or all the listed ones, show that it has ended. With too few answers the command exits with 4.

**Cost.** One read of the account when a hold is resumed.

**Tests.** `a_hold_is_made_again_only_if_it_has_ended`.
