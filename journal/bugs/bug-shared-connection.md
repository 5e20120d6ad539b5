# Behind one proxy, a back end's short expiries starved the tills

Found by an outside reviewer. It broke P6 and R5.

**How it showed.** On one HTTP/2 connection, a busy client that signed for 1.4 s made 8 to 11 of a till's 40 fares expire. The rest waited over 29 s.

**Cause.** The gateway saw one caller, and serves a caller's earliest expiry first.

**Fix.** `api.proxies` lists the operator's proxies, and the one header that they write. Each client behind them is then a caller of its own, in the queue and in every quota, and expiries are never compared
between callers. If such a client has to give way, only its requests are closed. Their streams end only once every byte has left: a tester showed that a finished one could not be freed, which shut the gateway to all. The setting is off by default, since whoever is listed can claim any address.

Behind a proxy that is not listed, two more things now apply.

- A client that it names in either header takes turns as a connection of the proxy's address. Anyone can write the header, so [one connection has at most 32 such shares](bug-invented-names-take-an-address-share.md).
- If it names nobody, a rider's transfer with over 20 intervals to live gets a flow apart from riders' that have under 10 (`core/mempool/overtaken.rs`). It joins that if it found room behind them,
  or was refused there and comes again. A flow for all long lives would have halved the turns of an honest backlog's oldest, but a client that drains a backlog offers only its oldest again.

Shares by paying account would not have helped: the busy client paid from 19,900 accounts, each as rarely as the till's. For the same reason **no gateway can tell a hostile client with many funded accounts
from as many clients, on a connection that names nobody.** One that fills both flows, and pays the fees, still takes most of that connection's share. That part is **Open.**
`known_bug_a_hostile_client_with_many_accounts_holds_up_no_fare_on_a_connection_that_names_nobody` shows it.

**No fix is possible without names or credentials.** Let the hostile client offer three times what blocks take, from fresh funded accounts, with the till's lives, amounts and retries. Whatever a gateway does,
two thirds of those fares expire. Pick one that did, and call it the till's and all the others the hostile client's. The gateway has seen the same bytes at the same times, so it does the same, and the till is starved.
If it draws lots, that happens to two of the till's fares in three. The fee is fixed, so none can outbid another, and a history of payments can be bought. The test's client is cruder, and one more flow would beat it,
but only until it copied the till. So that was not built. The remedy is a proxy that names its clients.

With nothing listed and no header, all 40 fares of the first case were ordered, within 2.6 s.

**Cost.** A new, optional setting. A client that writes these headers can take a larger part of its own address's share without opening connections, and two of a proxy's clients share their turns once in 32.
A backlog whose oldest are about to expire can be passed by one queue's depth of its newest. A gateway remembers up to 65,536 refused transfers.

**Tests.** `clients_have_shares_of_their_own_only_behind_a_listed_proxy`, `answers_that_a_proxys_client_leaves_unread_are_dropped_when_it_gives_way`, `the_client_is_the_last_hop_that_is_no_proxy_in_the_header_that_was_chosen`,
`clients_that_an_unlisted_proxy_names_take_turns_as_connections_of_its_address`, `short_lives_do_not_hold_up_another_clients_fares_on_the_same_connection`.
