# Clients did not name a replaced key

**Found by.** The independent tests of fares and of the clients.

**How it showed.** Funded payments failed as `bad_signature` beside one lying node, after an outage, or just after the
change. A till with a new key could not cancel as a payee, nor a sponsor use `open_accounts`.

**Cause.** The commands took one node's answer, or none, for "the first key". Orders never named a key by themselves.

**Fix.** Naming a first key is valid from protocol version 2, so `Client::key_to_name` names the key unless f + 1 nodes
at a fresh block say that it replaced none. An order is first tried unnamed, so fares cost no read. If that is refused
for its key, the refusal is held back while the client asks, and the attempt is signed again with the same id and
expiry. A payee's cancel of an order always names its key. A `pay` that hears no node still saves its file, since
scripts expect one after exit code 4. The file is marked `provisional`, and gets its fee limit and key before it is
sent.

**Test.** The table in `crates/cli/tests/operating/learning`, and `outages.rs` beside it.

**Cost and limits.** A command with `--key` waits for a fresh block to be executed. With fewer than 2f + 1 nodes listed
and one paused, each question waits 0.5 s, and a first key is named, which doubles the payment's weight. A lone address
is believed. A provisional file that is run again without its key is sent as it is.
