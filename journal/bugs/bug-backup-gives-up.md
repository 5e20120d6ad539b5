# `backup` failed against a server that worked

Found by the independent test of backups to S3. It gave up after seconds of throttling, waited 600 s on one stalled upload and then failed, and needed certificate authorities for plain http.

**Cause.** It kept the library's defaults, whose retries end within seconds, and before the time limit of one request.

**Fix.** A busy server is tried again for two minutes. A request has 30 s and the time that its bytes need, and four tries. Plain http loads no authorities.

**Test.** `a_backup_waits_for_a_busy_server_and_needs_no_authorities_for_plain_http` and `a_request_that_stalls_is_made_again_a_few_times`.

**Cost.** A server that answers 503 for good fails the run after two minutes, and not five seconds.
