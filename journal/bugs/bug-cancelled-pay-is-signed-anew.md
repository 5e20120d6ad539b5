# A cancelled `pay`, typed again, made a new payment

Found by the independent test of fares. It broke F10 and C8.

**How it showed.** `pay` ended with 4, and the gate cancelled it. The same command then paid, and exited with 0.

**Cause.** An unfinished payment was signed anew after any certain no, and a cancel is one.

**Fix.** A cancel is an error of its own type, and ends the run with 3. A cancelled freeze is still signed anew, since a thief with the account's key can cancel it.

**Cost.** None.

**Tests.** `a_cancelled_payment_is_not_signed_anew_and_a_cancelled_freeze_is`.
