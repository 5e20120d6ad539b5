# A client chose its address through `Host`

Found by the independent test of suspected bugs. It broke S13 and S1.

**How it showed.** Behind nginx, a client sent `Host: x;for=ADDRESS`, and held 31 of the 32 downloads.

**Cause.** `Forwarded` was split at commas and semicolons inside quotes.

**Fix.** It is split outside quotes, from its end, so that a client's open quote cannot take in the proxy's element. An element with two `for` names nobody.

**Cost.** None. A proxy must still escape what it quotes.

**Tests.** `the_client_is_the_last_hop_that_is_no_proxy_in_the_header_that_was_chosen`.
