# A `pay` that was killed as it ended paid again when it was retyped

Found by an independent test, in 16 of 16 aimed kills. It broke C8 as that was worded.

**Cause.** A run cannot remove its claim and exit in one step. Killed in between, it looks interrupted to the shell, and finished to the next run. A claim that outlived the run would
swallow the next equal payment instead.

**Fix.** No order of steps closes that, so C8 now says that a run which has printed its outcome has finished, and the guide sends scripts to orders. The result is flushed before the
claim goes. A refusal or a duplicate used to be printed only after it, and now comes before.

**Not done.** One lock on the terms for `pay`, `--save` and `resolve` would shorten `unfinished.rs`. But equal payments with their own `--save` must run at once, `resolve` must finish
a payment whose run hangs, and a run of 0.3.0 holds the claim's own lock. Each has a test or a promise, so the locks stay.

**Test.** `a_cancel_is_reported_before_its_payment_counts_as_finished`.
