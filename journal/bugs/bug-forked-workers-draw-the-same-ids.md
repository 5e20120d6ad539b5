# Workers that were forked from one Rust client drew the same ids

Found by an outside tester. It broke C2.

**How it showed.** Two workers made 20 equal payments each. All 40 were `Certified`, and 20 were made.

**Cause.** Ids came from a generator in the process's memory, which a fork copies. So did new secret keys.

**Fix.** Both come straight from the operating system.

**Cost.** One system call for each, not measured.

**Test.** `processes_that_are_forked_from_one_client_draw_different_ids_and_keys`, in `crates/client/tests/scripted/process.rs`.
