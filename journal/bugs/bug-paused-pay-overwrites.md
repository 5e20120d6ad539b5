# A paused `pay` overwrote a later payment under the same name

Found by an outside tester. It broke C1 and D5.

**How it showed.** A run hung, a second finished its payment, and the till filed it away and saved an equal fare under the same name. The first run woke and wrote its certificate there.
The second fare then exited with 0, unpaid.

**Cause.** The certificate was saved by replacing the file unread.

**Fix.** A run locks the file, and replaces it only if it holds the same transfer and is not finished. A till moves a file only once some run has finished it, and none can while the
lock is held. If the name holds anything else, the certificate is saved beside it as `ID.json`. A run that finds an unfinished file also syncs its folder before sending, in case its writer died first.

**Cost.** A run that is paused while it holds the lock makes others for that one payment exit with 4 after 10 s.

**Test.** `a_run_that_wakes_late_spares_the_next_payment_under_the_same_name`, in `crates/cli/tests/operating/payments.rs`.
