# A core dump could hold a key, and a web page could read the operator's listener

**Found by.** The independent tests of suspected faults and of the surroundings, by reading.

**Cause.** Only the systemd unit turned core dumps off. The listener answered to any name, so a page could give its own name a loopback address.

**Fix.** Every command sets its limit on core dumps to one byte, at which Linux writes no file and calls no collector. On loopback the listener answers only to an IP address or `localhost`.

**Cost.** To get a dump, raise the running process's limit with `prlimit`. A proxy before the listener must not pass its own name on.

**Still open.** On another address the listener takes any name, since Prometheus may call it by one. The timing of searches was not tried.

**Tests.** `a_node_leaves_no_core_dump_though_its_user_allows_them` and `the_operators_listener_answers_no_web_page_that_has_rebound_its_name`.
