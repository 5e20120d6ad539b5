# Saying no only on evidence that was checked

Checks from outside found three false answers that ours had passed. Each was a "no" that rested on something
nobody had verified: the node's own file, the caller's claim, or one of two copies of a transfer.

## A damaged key

`accounts.keys` is mapped, and was compared with genesis only at the start. After one flipped bit the node
refused a valid transfer as `bad_signature`, for certain, and shunned each peer that sent one.

| Option | Why not, or why |
|---|---|
| Hash the whole file when a signature fails | 384 MB for each forgery. A rate limit would leave "forged" unanswerable during a flood |
| Copy the keys into private memory | 384 MB more for each node on a machine, and memory fails too |
| A Merkle root of the keys in genesis | Changes every network's id, and the node must still hold the inner hashes |
| Confirm every key as it is used | Eight more cache lines for each honest transfer |
| **A CRC for each 16 keys, taken just before the file is compared with genesis** | 3 MB for 12 million accounts, and used only after a check has failed |

Opened accounts' keys are in the state tree, so their path to `keys_root` is hashed instead. What is confirmed
is the key that the check used, put into a copy of its page. Reading the file again would confirm another
value if the damage came and went.

Measured once, in the dev profile on a busy machine, with 12 million first accounts and a million opened:
checking a forgery alone takes 22 µs, confirming a first account's key 0.4 µs, and an opened one's 3.2 µs. A
gateway confirms a key up to three times, once for each failed check that it was in. The CRCs add 62 ms to a start.

The node stops for a damaged file, and does not repair it. Fetching keys from peers needs a new message, for
a file that every operator has and that a node should not write. A damaged opened key is a divergence, which
the node already repairs.

A CRC guards against accidents, not against someone who can write the file. And a key that is damaged into one
that accepts a forgery is not noticed, since nothing fails.

The same mistake was made with balances. A gateway refused a funded transfer for a balance that was damaged in
memory, and a voter would have called its block invalid. Both now prove the balance first. The gateway
proves one for each request, so a damaged sender behind a truly unfunded one still gets a retryable refusal.

## A wrong expiry

`GET /v1/transfers/{from}/{id}?expires_at=T` searched the blocks that T allows, and said `expired` if no
transfer there had that expiry. One millisecond off was enough to call a settled payment expired.

Reporting the transfer found with another expiry mends only the near misses: a T in seconds searches 1970. It
also answers "settled" about the second use of an id on the strength of the first. An index of every id ever
ordered would be right, and costs disk without bound. So this request no longer says `expired` at all.
`POST /v1/certificates` does, for signed bytes, which carry their own expiry.

Those bytes can be miscopied too. They are then truly absent, though the payment was made. A node that finds
their signature on an ordered transfer now says `duplicate`. A copy whose sender or id is wrong, or whose expiry
is far off, is not found that way, and an outside check got `expired` for one. So each signature is now checked before an absence
is signed. `bad_signature` does not say that the payment was made either, but it tells the caller that its own bytes are wrong.

## `refused` for a row in the ledger

The load tool wrote `refused` when its client gave up with every attempt refused. A repeat of the row goes past
the client, and is listened to for 3 s. One that was accepted, and ordered later, was in no count. The tool now
counts each repeat as taken from before it leaves until every attempt of it is refused.

The audit would have caught the original row. No test had a repeat of a row that was refused, and the audit did
not look at refused repeats.

The clients' `Refused` and `Expired` rest on f + 1 nodes' word about the bytes, whoever sent them, so they were
sound. The Rust client's `always_refused` was not: it took `pruned`, which can follow an acceptance, for a
refusal. The Python client has no such flag.

## Looked at, and left

- The store's search reads tables, commits and batches under checksums, and a damaged one makes a gap or is
  rebuilt. `accounts.balances` is used only once its root is found to be that of genesis.
- Live ids and blocks' summaries in memory have no checksum. Damage there can give `unknown` or a refusal that is
  not certain, and a wrong vote, but no absence.
