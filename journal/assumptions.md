# What the node assumed of its libraries and its machine

**The problem.** A reading of `b5fae94` against the source of its libraries listed places where the code assumed something that is not so.
Each was then tried on the released program. All runs were on one busy machine, and are single runs unless a count is given.
[Names](names.md) and [the log and signals](log-and-signals.md) have their own entries.

## The transport's sockets

Three mismatches came from the runtime's sockets, which have no setting for any of them. So the transport now runs on our own (`process/sockets`).

**The timeout covered a whole write of eight messages.** Confirmed. A follower missed 238,000 payments, and returned behind a link of 10 Mbit/s, shaped with `tc`, with a queue of 150 KB.
It needs four connections.

| Link | Program | Connections lost | Caught up |
|---|---|---|---|
| Packets of 1,500 bytes, 60 s | Released | 15 | No |
| | Now | 0 | No |
| Bursts of up to 64 KB, 90 s | Released | 26 | No |
| | Now | 4, and 3 in a run of 60 s | No |

- The first idea was only to write one message at a time. The log of the third run refuted that: 7 timeouts were of *reads*, which cover one message. A megabyte takes 3.4 s on a quarter of that link.
- A longer timeout would slow the noticing of every dead link. So a connection now fails only when no byte moves for 4 s. A peer that trickles can keep its one connection, whose memory was bounded already.
- The losses that remain are writes that made no progress for 4 s. The likely cause is that two bursts fill the shaper's queue and starve a flow. That was not established.
- The guess that this was why [large blocks never cross a thin link](bugs/bug-large-blocks-never-cross-a-thin-link.md) was wrong. With no connection lost, the follower still took in 71 MB for 27 MB of blocks, and had not finished.

**A vote waited behind the kernel's buffer, and behind the rest of its write.** Confirmed by reading. `TCP_NOTSENT_LOWAT` now holds the first to 64 KB, and a write has one message.
A vote can still wait for one message that has begun to leave. The cost is a system call for each message where messages had queued, and more wake-ups during a long one.

**Two addresses could take every handshake.** Confirmed. Two subnets each opened 250 silent connections a second. A third address was let in 41 times of 69, and is now let in 68 times of 68.
Keeping places for listed addresses was rejected, since a peer behind a NAT or a name calls from an address that nobody listed. Instead a new connection is always let in, and displaces
the oldest of the subnet that has most. The library's rate for each subnet stays, to bound the checking of signatures, so a flood from a peer's own subnet can still delay it.

## The rest

| Mismatch | How it was confirmed | What was done |
|---|---|---|
| Three alerts took a missing series for a first event | With `promtool`, each fired ten minutes after a failed scrape, and missed an event that recurred just after a restart | The counters start at zero. `increase` alone was not enough: it misses an event before the first scrape, which is when a replay would diverge. So a count above zero also fires while the uptime is under ten minutes |
| Handshakes used the time of day as it was at the start, within a year | A validator that started with its clock 50 years back had not joined two minutes after the clock was mended | Any clock is accepted. The guide names the services that make `time-sync.target` wait |
| The unit did not wait for a volume at `data` | By reading only: there was no systemd to run it under. `systemd-analyze verify` accepts the new unit | `RequiresMountsFor`, and a note about links |
| Python trusted certifi's authorities and not the system's | By reading httpx, and a test with a stand-in for the system's store | It trusts both. Dropping certifi would break machines that have no store |
| The engine's queues were first come, first served | In a unit test, peers within their limits filled every place, and another's vote was dropped | Each peer has its own 64 places. The transport's queue before it is still shared, but is read all the time, and holds a burst from every peer |
| A comment said that the receiver drops what is over quota | By reading: it pauses the connection | The comment. Senders keep to the same quota |
| Removing a file held the lock that each view needs | Unlinking 96 MB took 17 to 36 ms, and 400 MB 37 to 58 ms, in three runs each | The file is kept open over the removal, which then takes 0.1 ms. Its space is freed by the close, outside the lock. The folder's sync, up to 4 ms, is still inside |
| A failed sync at the start exited with 101 | With `syncfs` made to fail | It exits with 1, and names the disk |
