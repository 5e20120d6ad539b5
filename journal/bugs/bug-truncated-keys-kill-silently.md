# A `cp` over `accounts.keys` killed the node with no message

Admitted in the project's own documents. It broke R1's promise of a reason, and O4.

**How it showed.** The node ended with SIGBUS, exit code 135, and nothing in its log.

**Cause.** The file is mapped, so that nodes on one machine share it. `cp` truncates it first, and reading beyond the end of a mapped file raises that signal.

**Fix.** A handler names the file, says what to do, and exits with 1. Reading the file into memory would avoid the stop, at 384 MB for each node on a machine.

**Cost.** None.

**Test.** `a_node_whose_file_of_keys_is_cut_short_stops_and_says_so`, in `crates/cli/tests/operating/node.rs`.
