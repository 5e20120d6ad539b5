# Closing the day

An operator who tried 0.3.0 had no balances at a cut-off, copied the ledger's rules to follow the feed, and needed the scope `ledger`,
which shows every rival's riders, to follow its own account. And a statement of an old period downloaded every later line.

## An old balance

Nodes keep no old balances, so a statement works back from a proved recent one. It needs the change since the period began.

| Way | Why not, or why |
|---|---|
| Download the later lines, as 0.3.0 did | About 50,000 lines a second, and the fee collector or a large operator has up to a billion a day |
| A running balance in each line | Blocks would have to be entered in order. Gaps are filled later, and a rebuild should begin with the newest. Stored indexes would need rewriting |
| The balance from the executed state, beside a block's lines | That state is gone once the index trails by a few blocks, and in every rebuild |
| A total for each account and day | A row more for each rider and day, and a day depends on the zone |
| **Saved sums over spans of 16^n blocks** | Taken. Only a span with 1,000 lines or more gets one, so riders have none. They follow from the lines, so a stored index needs no migration, and a lost one is worked out again |

Only the first and last were run. `statement/sum` reads about 131,000 lines at most and says how far it got. The follower counts one line in a thousand, and
adds up an account between blocks once it has gained that many lines. The counts are not saved. So the first sum of an account that was busy only before an upgrade
reads its lines once, at the follower, over several requests.

**Measured** three times each, on a crowded machine with a build for tests: a period of one line that 600,000 later lines follow, in an index that 0.3.0 wrote. The command of 0.3.0 took 3.0 to 3.5 s, and this one 1.1 to 1.8 s,
which includes waiting for a proved balance. They printed the same bytes, also against a follower of 0.3.0 and after a rebuild. Days of a busy account were not tried.

**What failed.** A background step that broke off inside a span left that span unsaved, so a later sum still read 45% of the lines. The next step now finishes it.

The balances were the follower's word before too, since the lines are. Against a follower of 0.3.0 the commands still download the lines.

## The report

It adds up the statement, and so needs only the account's key. A payer's line for a split does not name the payees, so the report fetches that transfer: one request each.
An account that pays millions of splits would want the legs in its lines, which would change the stored lines.

Days come from the machine's tzdata, through `jiff`, which replaced `chrono` in the program. `chrono-tz` compiles the rules in, and so goes stale with the release.

## Postings

`Posting::all_of` gives them, for the feed, the statements' lines with terms and the report. They are added as an entry is written as JSON, so Rust's `FeedEntry` is unchanged,
and the clients have them from a node of 0.3.0 too. Clients read 16 MB at most, which 10,000 splits with their postings could pass. So a page also ends at 20,000 payments.

## Who reads

An account's feed has the transfers that its statement already proves to it, so it shows nothing new. Account 0's has no other account's fee.
A controller can replace a card's key, and so could read it anyway. A frozen one cannot, and so reads none. But a credential for `account:2` is often a till's, and must not gain all of 2's riders at an upgrade.
So that takes the new scope `cards:2`. Both are judged by the present controller, before and after the read.

## References

The follower filters an account's lines, 131,000 to a page. **That is a scan, not an index.** One key for each reference would let a common reference, and the cursor
of a search, tell of other accounts' transfers. A key for each line would not, but costs about 40 bytes a transfer more, and stored indexes would still need the scan.

## The index's size

Tables after one flush, for 200,000 plain payments from 12 million accounts to 50, in a model of the index with the same keys and values. The database's journal, of up to 512 MB, is not counted.

| | Bytes a transfer |
|---|--:|
| As in 0.3.0, which compresses only from the third level on | 187 |
| LZ4 at every level | 140 |
| **And blocks of 16 KB, with a restart every 32 keys** (taken, for new indexes) | 132 |
| And numbers in as few bytes as they need | 127 |
| And an id's key cut to 6 bytes | 111 |
| And no id in a credit | 94 |

**So it is not halved.** I had expected the padded numbers to matter, but compression takes those. What is left is mostly the id, three times.
The last two rows need a second form of key and line beside the stored ones, and the last a random read for each credit. In a large index most bytes were compressed already, so the gain there is nearer 140 to 132.

## After a restore

An empty index is filled from the newest blocks, 30 s of them at a time, so a recent period is whole first. New blocks still go in order, or `statements_height` would hide a follower that cannot keep up.
Backups still leave the index out, so all of it is written again. To save it, `backup` would need a consistent copy of a live tree.
