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

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Reading

A balance or a receipt is never more than k blocks behind a certificate that anyone held when the request began. A node
that cannot be sure of that within 2 s answers 503. To see your own payment, pass its height as `min_height`. With
`proof=true` the balance comes from the latest *settled* state, whose root is in a committed block. That may be older than
the executed one, but keeps the same bound. A liar can prove an old one, so ask `/v1/freshness` first, and pass the height that
its proof carries.

`GET /v1/transfers/{from}/{id}` gives `pending`, `ordered`, `executed`, `settled` or `unknown`. `expires_at` says which
use of the id is meant and which blocks to search, so it must be exact. **`unknown` never means unpaid.** Only
`/v1/certificates` says `expired`, since it is given the signed bytes. It refuses as `duplicate` bytes whose sender and
id are another ordered transfer's. If their sender signed them, the result's
`certificate` and `position` are that other transfer's. Otherwise they are a wrong copy, with its fields or its
signature, and get no certificate. In place of a token, the header `Tollway-Transfer` may show the signed transfer, as
the hexadecimal of its encoding. The report is then of exactly those bytes.

**Ask `/v1/certificates` with exactly the bytes that were signed.** Bytes that their sender did not sign are refused as
`bad_signature`, and never called expired. That says nothing of the transfer that they were miscopied from. Expired
bytes whose sender does not exist in a fresh state, or that name a key which it never had, cannot be checked, and are refused as `unknown_account`. Until
they expire they are `pending`. A private node tells a replaced key only of its own time. A validator
that cannot show itself to be fresh signs no absence, and says `not_ready`.

A node that is cut off or behind still serves the blocks and certificates that it has. Where it would have to say
`not_found` for a block or a page of the feed, or `pending` at `/v1/certificates`, it says `not_ready`. A block's
`settled` and `state_root` are what this node knows, so a stale node may lack them. A transfer that is or may be in a
block that the node lacks, or finds damaged, is refused at once as `not_ready` at `/v1/certificates`. So is one whose id
such a block may hold: `expired` takes a search of the two longest lifetimes before the expiry. Without `expires_at`,
a follower finds old payments in its statements, and says `not_ready` while those lack a block that could change the answer.

`spendable` is the account's reserve for the node's next block, less the amounts and
fee limits of its transfers that are pending at this node. That block is one of the k + 1 after `height`. Transfers that
are pending elsewhere are not counted.

`/v1/status` also says who leads. A client need not care: any gateway will do. On
a private network `evictions` and `peers` are empty without the scope `metrics`.

| Field | |
|---|---|
| `term` | The term that this node takes consensus to be in. A follower learns of a new one from its blocks |
| `leaders` | The numbers of that term's leader and of the next two |
| `leader_bound_ms` | How late a leader may be before this node complains. Null on a node that has not begun to vote |
| `evictions` | The last 16 terms that this node saw end early since it began to vote, oldest first. Each has `term`, `leader`, `time_ms` and `reason`, which is for people and may change |
