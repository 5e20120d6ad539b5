# With f nodes silent side by side, `tollway pay` let payments expire

Found by an outside reviewer. It broke P6.

**How it showed.** With 33 of 100 nodes silent and adjacent in the list, up to 11 of 60 payments expired.

**Cause.** The Rust client walked its list in order, one node every 1.25 s, and `pay` gives a transfer 15 s.

**Fix.** It went when the client [learnt to pass lying gateways](../lying-gateways.md): a transfer that brings no certificate goes to 2, 5, 14 and then 41 nodes. The same run then paid 60 of 60.

**Cost.** See that entry.

**Test.** `a_client_with_no_history_is_served_within_five_seconds_though_its_first_33_gateways_lie`, in `crates/client/tests/scripted/liars.rs`.
