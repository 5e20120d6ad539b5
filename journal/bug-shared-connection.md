# Behind one proxy, a back end's short expiries starved the tills

Found by an outside reviewer. It broke P6 and R5.

**How it showed.** On one HTTP/2 connection, a busy client that signed for 1.4 s made 8 to 11 of a till's 40 fares expire. The rest waited over 29 s.

**Cause.** The gateway saw one caller, and serves a caller's earliest expiry first.

**Fix.** `api.proxies` lists the operator's proxies, and the one header that they write. Each client behind them is then a caller of its own, in the queue and in every quota, and expiries are never compared
between callers. If such a client has to give way, only its requests are closed. Their streams end only once every byte has left: a tester showed that a finished one could not be freed, which shut the gateway to all. The setting is off by default, since whoever is listed can claim any address.

A flow of their own for transfers near their expiry was considered, and not built. It would halve the turns of an honest backlog's oldest transfers after an outage, and a hostile neighbour could fill both flows.
So **clients behind a proxy that is not listed are still one caller.**

**Cost.** A new, optional setting.

**Tests.** `clients_have_shares_of_their_own_only_behind_a_listed_proxy`, `answers_that_a_proxys_client_leaves_unread_are_dropped_when_it_gives_way`, `the_client_is_the_last_hop_that_is_no_proxy_in_the_header_that_was_chosen`.
