# Whether the gateway can be a crate of its own

## The problem

`crates/node` had grown to 21,000 lines, of which `rpc` was 5,200. A crate of its own would let the compiler keep
the two apart. That is worth having only if what passes between them fits on a screen.

## What was counted

The node uses three things of `rpc`: `Gateway`, `http::Server` and `Statements`. The other direction is the trouble.
`rpc` reaches through `Node` for about 55 methods and fields:

| Of | How many | For |
|---|---|---|
| `Node` itself | 18 | Freshness, halting, damage, its key and its status |
| `Host` | 10 | Clocks, tasks, cores and metrics |
| `Store` and `Retention` | 13 | Look-ups, certificates, the feed and statements |
| The tip and the live ids | 6 | Every read |
| `Lanes` and `Peers` | 5 | The mempool's task writes the lane, and forwards |

It also shares `Turns` with the store, whose searches take turns by caller, and `Watch` and `limits` with everything.

## The options

| Option | Interface | |
|---|---|---|
| A crate that depends on `node` | All 55, of which a dozen are private to `node` today | `process` starts the gateway, so it would have to move too. The boundary would hide nothing |
| A crate behind a trait that `node` implements | The same 55, written twice | One implementation, and dynamic calls on the path of every transfer |
| Only `rpc/http` | `Gateway`'s 16 methods, and the quotas | It reads `Gateway`'s private parts (rejections, the read limiter, the intake's counter), and the quotas are shared with the intake |
| Leave it | | |

## The choice

It stays a module. Two changes would shrink the interface: old blocks behind one small interface removes most of the
store's 13, and one mechanism for shares would free `rpc/http` from the intake's quotas. Look again after both.

`Caller` and `Source` were made opaque instead. Only `core/caller.rs` knows that a source is an address, so shares
can go by name without a change to any queue.
