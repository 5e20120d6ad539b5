# In the Rust client, fares that cannot be paid take a slow link from those that can

Found by an independent tester, who looked for [the Python client's bug](bug-python-unfunded-take-the-link.md). It breaks P6 and C6. No answer is wrong.

**How it showed.** With 250 fares a second over 0.5 Mbit/s, of which 10 or 30% were unfunded, 11 to 17% of the funded ones missed their life. So did up to 27% of a backlog of 20,000 over 1 Mbit/s. With every rider funded, none did.

**Cause.** A refused fare is sent again for as long as it lives. Small retries passed the window, and large ones wait in the same line as first attempts.

**Fix.** [Holding back small retries on a jammed link](bug-rust-client-jams-after-an-outage.md) cured both steady runs, and has the cost.

**Left open then.** The backlog still loses a quarter of its funded fares.

**Tried, and not kept.** While uploads waited, fares that over f nodes had refused as unfunded got an eighth of the window. On real nodes a backlog of 18,000 then lost none, where it had lost up to 1,204.
But a hot sender that got its money late lost up to 1,930 fares of 3,000, in all 11 runs, where it had lost none, and so did some riders who were topped up. That trades one broken promise for another.

**Tests.** In `crates/client/tests/scripted/outages.rs`: `retries_of_fares_that_cannot_be_paid_do_not_jam_a_slow_link` and `known_bug_unfunded_fares_do_not_keep_a_backlog_from_crossing_a_slow_link`.

**Since fixed** by [one queue, and a window for each gateway](../client-windows.md), which names the tests.
