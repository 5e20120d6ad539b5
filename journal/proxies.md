# Working behind nginx and HAProxy as they come

## The problem

With only `proxy_pass`, or HAProxy's defaults, three things failed:

| Seen | Cause |
|---|---|
| `pay`, `balance` and `export` could not get through nginx, unless it had TLS and `http2` | The Rust client spoke only HTTP/2 |
| Through HAProxy the Rust client carried about 800 transfers a second, and the rest waited until they expired | It had one connection, and HAProxy allows 100 requests on one. The library queues the others in silence |
| Through nginx a certificate waited for the slowest row of its request | nginx buffers answers |

The last needs only `X-Accel-Buffering: no`. Answers also say `Cache-Control: no-store`, now that one reader's must not reach another.

## Finding the protocol

With TLS the handshake chooses. Without it:

| Option | |
|---|---|
| Always HTTP/1.1 | A socket for each open request, and a node shares its queue by connection |
| A probe first | One more round trip for every command |
| Fall back when the answer is not HTTP/2 | "HTTP/1.1 400" reads as a frame of an impossible size, which is an error of its own. This was built first, and failed its test: nginx can close the connection before the library has handed it the request, which then sees only "channel closed" |
| Fall back for good after any failure | A node at its bound closes connections, and would be answered with many more of them |
| **Fall back if HTTP/2 has never worked there, and go back if a node itself answers** | The node's header about the port, below, tells which it was |

A read is repeated at once. A submission is repeated only if it provably was not read, or a refusal of the second copy could hide that the first was taken.

## How many connections

The library does not show the peer's limit on streams, nor that a request is waiting for one.

| Option | |
|---|---|
| Another connection for each 100 requests, always | Straight to a node, a busy client would get more turns than its neighbour at the same address |
| Another when answers are slow to begin | They are slow under overload and on thin links too |
| The node says whether the request came by HTTP/2 | Wrong for HAProxy with `proto h2` |
| **The node says which port the request came from** | If that is not the client's own, something is between them. A router that changes ports counts too, which costs only a few connections |

So a direct client behaves as before. Behind a proxy it opens up to 16 connections of 100 requests.

## Browsers

No page of another origin may call a node unless it is listed, since a node inside a firewall could otherwise be read through any
browser there. Tokens travel in a header that the page sets, never in a cookie.
