# The Rust client fell silent with a full backlog

Found by following up the project's own documents. It broke P6 and C6.

**How it showed.** Under overload, after one late block, a client with 15,787 transfers waiting sent nothing for 6 s.

**Cause.** A hedged transfer waited in the backlog while its first request certified it. Its key stayed, and later spent a resend that brought no answer and so earned none.
Behind many such keys only the probe moved the backlog, by 32 a second.

**Fix.** A transfer leaves the backlog when it has its outcome.

**Cost.** A look-up in the backlog for each outcome, not measured.

**Test.** `the_backlog_goes_on_at_once_behind_transfers_that_were_certified_while_they_waited_in_it`, in `crates/client/tests/scripted/hedging.rs`.
