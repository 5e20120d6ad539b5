# A cancelled read gave back its permit, and went on

Found by an outside reviewer. It broke S1.

**How it showed.** Requests for old blocks, each reset within a millisecond, grew a node by 370 MB, where the same requests left alone took 40.

**Cause.** The permit was in the request's future, and the work on other threads.

**Fix.** A read of the store is a task of its own, which keeps its turn until it ends. So does a read of a statement.

**Cost.** One task for each such read. Not measured.

**Test.** `a_read_whose_client_hangs_up_keeps_its_turn_until_it_ends`.
