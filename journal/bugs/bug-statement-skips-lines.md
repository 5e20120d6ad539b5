# A statement skipped lines between two honest followers

Found by an outside reviewer. It broke A8.

**How it showed.** Read newest first by `next` from two followers, about one reading in 85 lacked lines, with no error.

**Cause.** A follower that had not reached the cursor's block began lower down. Oldest first, it would have said that nothing follows.

**Fix.** A cursor above the follower's last block is `not_ready`, in either order.

**Cost.** So is any `height` above it with `newest_first`. To read from the newest line, give no `height`.

**Tests.** `a_cursor_from_a_follower_that_is_further_on_is_refused`.
