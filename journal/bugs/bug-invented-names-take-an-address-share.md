# One connection invented 65,536 clients, and held up the tills at its address

Found by an independent tester. It broke C6 and P6, and was caused by the fix for [proxies that are not listed](bug-shared-connection.md).

**How it showed.** With blocks of 1,024, a client offered 8,000 transfers a second on one connection, each under another name in `Forwarded`. Tills with their own connections at that address waited 6 to 20 s or more, and under 1 s without the names.

**Cause.** Each name took turns beside the address's real connections, and had room in the queue. The name was made of both headers, so a client could choose it even if its proxy wrote one of them.

**Fix.** The names on one connection fall into 32 shares. `Forwarded` is read only if there is no `X-Forwarded-For`.

**Cost.** Two clients of a proxy that is not listed share their turns once in 32, and are then served as on a connection that names nobody. Whoever invents names still counts as 32 connections of its own address for each that it opens. Listing the proxy avoids both.

**Test.** `one_connection_gets_only_a_few_shares_by_inventing_names`.
