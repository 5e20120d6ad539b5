# A listed proxy's HTTP/2 connection was closed for strangers, though its clients paid

Found by an independent tester, by reading. It broke P6.

**How it showed.** At the bound on connections, idle strangers displaced a proxy's connection, and with it all its clients' waiting requests.

**Cause.** A payment earned [its favour](bug-idle-payers-shut-out-newcomers.md) for the client that the proxy named, which holds no connection.

**Fix.** The favour goes to the connection that the request came on.

**Cost.** None.

**Test.** `a_listed_proxys_connection_outlasts_others_once_one_of_its_clients_has_paid`.
