# Keeping riders' journeys private

## The problem

Version 0.1.0 had no login. Any stranger could download every balance, and the feed gave every rider's payments with
their times. Closing those paths is the easy part. Reading the gateway for what else depends on an account found these:

| Way | What it told | Closed by |
|---|---|---|
| A forged transfer was judged against the reserve before its signature | Any balance, by bisection: 64 requests at most | Refusals that are about the sender wait for the signature |
| The same forgery got `duplicate`, with a position, or `id_pending` or `sender_throttled` | That a guessed id was paid, and when | The same |
| A look-up of guessed fields with a junk signature got `duplicate` | That exactly this payment was made | Look-ups check signatures first |
| A signed transfer near its expiry was judged against the reserve before the margin | Whether the sender could pay, with no risk of paying | The margin comes first |
| After that fix, an expired forgery was still refused early only if its sender had a payment pending, and otherwise filled the queue of checks | When an account was paying. A review found it: `overloaded` in 12 of 12 tries while idle, and 0 of 12 while paying | A private gateway judges nothing of the sender before the checks |
| A balance proof | 15 neighbours' balances, and hashes over balances that can be guessed | Proofs need the scope `ledger`. Owners get attestations |
| The receipt by sender and id | A stranger's whole transfer, given its id | A token, or the signed transfer itself |
| `/v1/activity`, and `peers` in the status | The busiest senders' balances, and which validators are weak | Scopes |

Certificates already held only the transfers of their own request. Their sibling hashes cover signatures, which cannot be guessed.

## Who is asking

| Option | Against it |
|---|---|
| An API key for each node | Every client talks to many nodes. Each would keep a table of secrets, and could reuse any that was shared |
| Client certificates in TLS | They end at the operator's proxy, and browsers handle them badly |
| A signature over each request | A check for every read, and `curl` cannot make one |
| JWT | Bound to no key of the caller's, so a node could replay it. With proof of possession it is the next row in more bytes |
| **A token signed by the caller, naming an origin and an expiry** | It can be replayed at that origin until it expires |

Clients round the expiry to a minute. Signatures are deterministic, so a node sees the same text and checks it once, and a
client needs no cache. The node remembers only that the signatures hold. Origins, issuers, expiries and revocations are judged at each use.

The origin must be listed, because the `Host` header is the sender's to write. A node's key would be a neater audience, but a
balancer hides which node will answer.

There was a scope for all accounts, apart from one for the feed. Each can be computed from the other, so they are one.
A credential has no weight yet, since shares still go by address. A new kind of scope can carry one without a new format.

## An owner's balance

| Option | |
|---|---|
| A salted leaf for each account | It changes the state root, and makes 16 times the hashes on the execution path |
| The gateway gathers f + 1 signatures from its peers | One URL would do. It adds a round between validators for every read, and a message that must be bounded. Not built |
| **The client asks validators itself** | It must reach f + 1, as it must already for an absence |

The first idea was to ask for one named height. A validator holds only the states from its settled one up, which is a single
state with k = 0. So each signs all that it holds, and the client goes on asking for the next block until two overlap f + 1 times.

## What checking signatures first costs

The cheap refusals came first so that nobody could have signatures checked for ever at no charge. On a private network an
unfunded or replayed transfer now costs one check in a batch. It is charged to its address as a forgery is, so such traffic gets at most
half of the cores for checking. A public network keeps the old order. The cost under junk was not measured.

## Defaults

An upgraded real network has no `[access]`, so privacy follows `test_network`, which 0.1.0 already wrote. A node trusts its own key,
so that its operator gets back to `export` with one command.

The metrics listener needed a default port. One derived from the API's would take the next node's peer port on a shared machine, and
a fixed one would stop the second node from starting. So it is 9990, or any free port if that is taken.

## Left open

The list above missed the headers themselves: [their roots can be guessed](bugs/bug-roots-can-be-guessed.md).

Whether a gateway takes a sender for hot decides which queue a row is measured against, before its signature is checked.
That tells a stranger who fills its own share that an account is busy. It should go when shares go by caller.

The proof that another transfer holds an id shows that transfer to whoever has a second one that the sender signed with the id.
It was first withheld where the payees differed, unless the sender's token came too. But a client that is not shown it sends
its transfer again, which is paid once the holder has expired. Paying twice is worse than this leak, which takes a sender that reuses an id.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### Replaced keys

A replaced key reads nothing of the account. However often the key has changed since, it still learns the fate of each transfer that it
could have had ordered: one that expires no later than a longest lifetime after the replacement.

| It shows a transfer that it signed, and | `/v1/certificates` answers |
|---|---|
| That was ordered, or expired with its id free | The certificate, or an absence |
| The id was taken before the replacement, or by a cancel of this very transfer | `duplicate`, with that certificate |
| A later key took the id | `duplicate`, with no certificate or position. The present key can read the payment |
| It expires over a longest lifetime after the replacement | `pending`, and after the expiry `wrong_key`, whatever became of the id. Clients end with `Unknown` |

So a thief can learn whether a guessed id was used in the two lifetimes after the replacement. Without that, a transfer that was in flight could be paid twice.
A gateway refuses a tap by a card's replaced key as `wrong_key`, even if its counter is used.

Each node keeps an index of the changes of key in `data/key-changes`, at 56 bytes each. It is derived, and needs no backup. The node reads the blocks that
the index lacks when a request needs them, newest first and from shares if need be. Meanwhile it gives a replaced key its own certificates, and otherwise says
`not_ready`, or after the expiry `pruned` if those blocks are gone, whatever became of the id. Such an answer takes one read of a block longer if the id was used. A present key never waits for the index.

### Guessing from roots

Every header is public, and holds a hash of all balances. From protocol version 3, that hash is salted with the signatures
of all transfers so far. On an earlier version, someone who can guess *every* balance can try payments until the next hash fits, and so follow a quiet network.
Below version 4, someone with a list of public keys can find in the same way which of them each new account has.
New networks have version 4, so raise the version of an older one. Headers from before the change stay as they are.
