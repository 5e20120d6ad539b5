# An interrupted `pay` pays twice from a new, empty home folder

**Open,** with no test. Found by the independent test of the clients. It breaks C8.

**How it showed.** A `pay` was interrupted, and typed again where the home folder was empty and writable, as in a new container. The payee got 500 for a fare of 250.

**Cause.** `payments/unfinished.rs` reads the spare claim beside genesis only if the home folder cannot be written. Otherwise it ignores that claim, and then deletes it.

The same test found that `resolve` beside a hung `pay` leaves its claim, so that the next equal `pay` pays nothing (C15).
