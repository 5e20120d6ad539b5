# A slow outside signer paid no row, and a hung one stopped other payers

**Found by.** The independent tests of the clients and of the public documents.

**How it showed.** With ten signatures a second, 0 of 400 rows were paid. One hung signer kept nine other payers' orders from being sent. Of 100 overlapping calls to a signer that always failed, 96 to 99 said that it was late.

**Cause.** All that waited went into one call, whose signatures had expired when it returned. A batch waited for all of its signers. Each call overwrote the last one's failure as it began.

**Fix.** Each outside key has its own queue, with the first orders first. Its first call has 16 messages, and later ones as many as it signs in a twelfth of the longest lifetime.
A failure ends that key's queue, since more calls could lock a PIN. It stays the key's reason until another call has ended.

**Cost.** A batch of over 16 rows takes two calls or more, so a command that asks for a PIN asks again.

At first a signer that took 6 s whatever it was given stayed at 16 messages a call, and the independent test of this fix had 96 of 1,000 rows paid in a minute. A call may now take three times the quickest so far, up to a quarter of the longest lifetime.
Such a signer then needs five calls for those rows, where 0.4.0 made one.

**Tests.** `crates/client/tests/scripted/signers.rs`, and those of `crates/client/src/key/pace.rs`.

**What remains.** A late order [costs a signature for each attempt that it has missed](bug-late-orders-miss-every-attempt.md), so a signer pays fewer rows than it can sign in an order's life.
