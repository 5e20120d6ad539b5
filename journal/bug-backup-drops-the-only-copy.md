# `backup` drops a follower's only copy of old blocks

**Open,** with no test. Found by the independent test of [followers' pruning](bug-follower-prunes-the-only-copy.md). It breaks P8, D7 and D13.

**How it showed.** A follower with a `retention` kept blocks that no validator had. It lost that file. The next `backup` dropped them too and exited with 0, and after `restore` no node had them.

**Cause.** `Inventory::has_expired` judges a follower's file by its age, and not by `data/held-by-validators`.
