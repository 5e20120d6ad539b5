# The feed and account statements

**The feed keeps nothing.** Its cursor is a position in the ledger, and a page is cut from the block
at that position or refused. So it cannot skip, the cursor means the same on every node, and
validators store nothing more for it. The client checks the block's finality and that no position is
left out. It takes the transfers themselves on the node's word.

**Statements need an index**: two lines a transfer, to accounts that are mostly cold, so 180,000
inserts a second at random places at peak. That suits an LSM tree, and we took `fjall`, which is pure
Rust. A copy-on-write B-tree such as `redb` would rewrite a page for nearly every line, and RocksDB
would add a long C++ build. Neither was measured.

A block's lines and the range of blocks covered go into one tree in one atomic batch, unsynced.
After a crash the index resumes from what survived, and if it is damaged it is written again from
the blocks. A statement says which heights it covers, and never has a hole inside them.
[Gaps in history](gaps-in-history.md) says how the first version of that rule lost lines.

**Measured**, once each, with 12 million accounts, one validator and one follower, no burn, and a
release build. The 32-core machine was shared and badly overloaded (load average 150 to 220).

| | |
|---|---|
| Live, for 170 s at a mean of 31,500 transfers a second | Statements at most 10 blocks behind execution, one JSON reader of the feed at most 12, and neither growing |
| Writing the index afresh from 8.07 million transfers | 52 s, so 154,000 transfers a second, at 7.7 µs of the follower's CPU each |
| On disk | 98 to 145 bytes a transfer, with about 380 written |
| The follower's private memory, live | 1.3 GB at most |
| `tollway export` of the same ledger | 6.9 s |

**What failed.** The live run was to go on to 90,000 a second, but the validator could not get the
cores for it. So peak rests on the rebuild's rate, which has room to spare. That index was small,
and compaction costs more as one grows: hours at peak are untested.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The feed and statements

`GET /v1/entries?height=H&index=I` gives up to 10,000 transfers from up to 128 executed blocks, each with its receipt. Start
at `height=0`, and ask again with each page's `next`. The cursor is a position in the ledger, so it holds on every node
and across restarts. Save it in the same transaction as the page's effects, and each transfer is handled once. The next
block is waited for briefly. One that the node no longer keeps is `pruned`, one that it is still fetching is
`not_ready`, and neither is passed over. With `account=N` a page has only what that account sent or was paid, and may
be empty. `GET /v1/feed` takes the same cursor, and gives one block a page, with all of its header.

`GET /v1/accounts/{number}/statement` gives an account's debits, credits and collected fees, 1,000 lines to a page,
oldest first or with `newest_first=true`. Followers keep statements, as does every node of a `devnet` with no follower. Unlike a balance, a statement may trail the
chain. An opening is a debit to the new account's number, and that account's first credit. Account 0 has one line of
fees for each block that paid any.

- **A page** names its `network`: check that it is yours. It begins at `height` and `index`, that line included, and has a `next` only if more lines follow. It ends
  with block `until_height` at the latest, in either order, and `last_height` (or, newest first, `first_height`) then
  goes no further.
- **With no `height`,** a statement begins at the oldest block from which the follower keeps everything, which
  `first_height` shows. Newest first it ends there: to be refused instead, give `until_height=1`.
- **Coverage.** Each answer, with the pages before and after it, is complete for the blocks from `first_height` to
  `last_height`. A page claims no block before its `height` or beyond that of its `next`, in the order of reading. So
  pages may come from different followers, and together cover their lowest `first_height` to their highest
  `last_height`. To read on later, start above that.
- **A follower that is behind** says `not_ready` for another's `next` that it has not reached, and with `newest_first`
  for any `height` above its statements.
- **A gap in its history,** which `gaps` in `/v1/status` shows, never changes a page. The page is refused: as
  `not_ready` while the follower fetches the blocks, and as `pruned` if it need not keep them. `detail` names them, and
  `height` and `until_height` read either side.
- **The last page of an open-ended statement** is `not_ready` while the follower is halted, behind or out of touch with
  a quorum, which it asks for each such request, and then until it covers the time that the follower was away. It is also refused whenever the statements
  trail by over 30 s of blocks. Earlier pages may be refused too. A statement whose `until_height` is covered is still
  given, even by a follower of an abandoned chain. So for such a query the clients first get a fresh block, and take a page only from a node
  that has it. In Rust, `Node::statement` reads one without a quorum.

The clients have `entries`, `feed` and `statement`. They verify a page's blocks, and refuse one that skips. They size
pages to the link, and go on from the cursor at another node if one is slow. The transfers are the node's word,
so read them from a follower of your own, or prove any one with `/v1/transfers/{from}/{id}` or, by its position,
`/v1/accounts/{number}/statement/{height}/{index}`. A follower needs no `expires_at` for a transfer in its statements, and
gives the last with that id. `tollway statement` and `prove` do all this by date.
