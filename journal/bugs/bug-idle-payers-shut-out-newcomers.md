# Idle tills that had paid shut a gateway to every new till

Found by an independent tester, in the fix for [silent connections](bug-silent-connections.md). It broke P6 and C6.

**How it showed.** At a node with room for 819 connections, 830 tills paid once and kept theirs open. Of the next 400, one paid.

**Cause.** A connection that had paid went last for two minutes. Once all had, each newcomer was the oldest of the rest, and the next one closed it before its request came.

**Fix.** Only the latest payers are favoured, up to half of the bound.

**Cost.** A payer loses its favour once so many others have paid since.

**Test.** `idle_payers_do_not_leave_each_newcomer_to_be_closed_by_the_next`, in `crates/node/src/rpc/quota/tests.rs`.
