# One flipped bit made a follower give a short statement as complete, or crash at every start

Found by an outside reviewer. It broke A8 and R1.

**How it showed.** A bit in the database's list of tables cut a statement from 182,268 lines to 13,866, with status 200. One in the number of a write lost a block's lines, or
panicked at every start.

**Cause.** The record of which blocks are covered was taken as proof of their lines. The database has no checksum over a write's number, and never compares that of its list of tables.

**Fix.** Opening compares that checksum, bounds the number, and counts a mark that each block's write leaves. On a mismatch the statements are written afresh.

**Cost.** The layout changed. Opening reads one key for each block covered, which was not measured. The check knows one of the database's files, so its version is pinned.

**Tests.** `no_flipped_bit_shortens_a_statement_or_panics`.
