# A load tool that stays out of its own figures

**The problem.** The load shares a machine with the validators. Deriving a key and signing costs about
16 µs a row, which at 400,000 a second is over six cores, and a trace can have 30 million rows. Whatever
the tool is late by goes straight into the waits that it reports.

**Signing.** Time zero is fixed first, from a timed trial, so that each row can be signed ahead with an
expiry that fits its own due time. A bounded queue holds the signed rows. `bench` makes it long enough
for a whole run. Ed25519 is deterministic, so a repeat is signed again instead of being remembered.

**Memory.** Only a row's fate is kept, in 24 bytes. Its id derives from its place. The trace is read three
times: to survey it, to send it, and to write the outcomes and the histograms.

**Retries of the unfunded.** The first plan was one pipeline of the client for everything. On paper,
40,000 unfunded rows a second, each retried every 2 s for 25 s, become 500,000 retries a second in the
same task as the honest rows. So the tool works out from the trace which rows are funded, which may become
so and which never can, and gives each kind its own pipeline and its own allowance of retries. It needs
the same sorting anyway, to know which rows count as infinite. The single pipeline was never measured.

**Shards** are dealt by a hash of a row's terms. By sender, one machine would get all of a hot sender. By
row number, a repeat would lose its original, and an audit could not tell which transfers in the ledger
were its shard's to explain.

**Its own share** is reported twice: how late requests left, and how long answers lay unread.

**Wrong guesses.**
- The overload tests first demanded that no node's lag exceed k. That is not the promise: a node outside
  the quorum can fall further behind, and must then refuse to answer. The check also looked only at the
  seconds of the trace, and so passed a run in which a starved node lagged by 5 while the backlog drained.
  The tests now read from every node throughout, and fail on any answer more than k blocks old.
- The tool's CPU was divided by the length of the trace. After a burst of 3 s that took 30 s to drain, it
  showed ten times the cores that it had used.
