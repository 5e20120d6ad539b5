# `export` gave up at a proxy's 429

**Found by.** The independent test against public reports of similar bugs.

**How it showed.** Behind nginx with `limit_req`, it threw the whole download away.

**Cause.** Only the node's own refusals were retried, and the reads of genesis and the status not at all.

**Fix.** Every read retries 429 and 502 to 504, with a pause that doubles up to 5 s.

**Test.** `an_export_waits_out_a_proxy_that_limits_its_rate`.

**Cost and limits.** A proxy that always says 429 is reported after 2 minutes.
