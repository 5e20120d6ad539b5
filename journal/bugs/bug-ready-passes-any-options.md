# HAProxy's default check of `/v1/ready` always passed

Found by the independent test of gateways. It broke A9 and O18.

**How it showed.** With `browser_origins` set, a node that was cut off got 5 of 20 requests.

**Cause.** The check uses OPTIONS, and the CORS layer answers all of those with 200.

**Fix.** Without an `Origin`, it gets the answer to a GET.

**Cost.** None.

**Tests.** `a_check_of_readiness_by_options_gets_the_answer_to_a_get`.
