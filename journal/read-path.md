# The gateway's reads as plain functions of a tip

**Problem.** `Gateway` was implemented across nine files and dereferenced to one struct of all their state, so
nothing said which read used what. And nine limits on reads and HTTP gave the same bare `overloaded`, or closed a connection.

**Options**, compared by reading and not measured.

- A task that owns the reads, as the mempool owns the writes. But reads change nothing, and each would wait in line for it.
- A type for each kind of read. Most would hold nothing but the same two handles.
- Chosen: a type only for what has state (`History`, `Lookup`, `ReadLimiter`, `Rejections`), and plain functions of
  an immutable tip for the rest. `Gateway` lists the calls in one file, and is the only place where reads meet the mempool.

A part returns a bare `Code`, and `Gateway` adds the retry hint on the way out, so no part needs a clock or random numbers
in order to fail. Each HTTP quota carries its `Limit`, so it cannot refuse without naming it.

**A wrong guess.** We expected this to shorten the code. It added about 200 lines, mostly signatures and the names of the
limits. Only removing the gateway's own cache of blocks took some away
([unreadable-is-not-pending.md](unreadable-is-not-pending.md)).

**Left.** A connection over its limit is closed with no answer, and is not counted.
