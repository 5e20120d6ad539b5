# `devnet` said that it was running when it was not, and `pay` hid why no node answered

Found by an outside reviewer. It broke O1.

**How it showed.** A second `devnet` printed "The network is running", and then failed. `--followers` on an existing one was ignored. With a TLS certificate that was not trusted, `pay` only said that no certificate came.

**Cause.** The first network's nodes answered the second's questions. Options were not compared with the folder. The client's outcome carries refusals, but not why a node was unreachable.

**Fix.** `devnet` locks its folder and checks that its API ports are free. It refuses other numbers of nodes than the folder has. When `pay` ends with no answer at all, it asks each node once more and prints the error.
The figure in operating.md that was also wrong went when forwarding was rewritten.

**Cost.** Up to 2 s more before such a `pay` exits with 4.

**Tests.** `a_devnet_that_cannot_be_what_was_asked_for_never_says_that_it_is_running` and `the_api_speaks_tls_when_given_a_certificate`, in `crates/cli/tests/operating`.
