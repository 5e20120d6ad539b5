# The recipe for a real network served plain HTTP on every interface

**Causes.** `join --api 0.0.0.0:9001` needed no TLS. And the guide said to list a proxy, though by default nginx and HAProxy pass on the client's own `X-Forwarded-For`, so a client could choose its address.

**Fix.** `join` writes `api.plain_http = false`. While that holds, a private node with no `api.tls` and no listed proxy listens on 127.0.0.1, and both say so. `join` takes the certificate, the proxies or `--plain-http`. `deploy/nginx` and `deploy/haproxy` replace the header, and do not add to it, so that a client at a listed address cannot claim another either.

**The first form** counted a proxy on loopback too, and so served every interface in the clear beside a local nginx. Such a proxy needs no other interface, and no longer counts.

**Not chosen.** Refusing to start would also stop the validator's votes, for a mistake that concerns only its clients. A `node.toml` without the setting works as before, with a warning, or an upgrade would cut off its clients. Test networks stay open, since their load comes from other machines.

**Tests.** `operating/plain_http.rs`, and the two tests of `deploy/` in `operating/proxies.rs`, which run the real proxies.
