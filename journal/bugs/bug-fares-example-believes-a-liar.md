# `fares.py` declined funded riders on one node's word, and could hang for good

Found by an outside reviewer. It broke C5.

**How it showed.** Restarted after its fares had expired, beside one liar, it recorded funded riders as `insufficient_reserve`. Restarted after validators had pruned, it never ended, and charged no later tap.

**Cause.** It believed `last_refusal`, which is unsigned. And it always took the first 200 open fares, so 200 in doubt hid the rest.

**Fix.** A rider is declined only on a proved balance. Each open fare gets one turn in a run, and the next batch begins after 5 s whatever the last is waiting for. Fares that stay open are counted, and the exit code is 1.

**Cost.** One read for each expired fare. After an outage longer than `--timeout` it has to be run again.

**Tests.** `test_a_rider_is_declined_on_a_proved_balance_and_not_on_a_refusal` and `test_fares_in_doubt_do_not_stop_the_others`, in `sdk/python/tests/test_examples.py`.
