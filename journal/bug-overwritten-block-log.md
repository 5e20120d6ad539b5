# A node whose block log is all overwritten stops at every start

Found by an independent tester. It breaks R1 and R2.

**How it showed.** With every file in `data/blocks` zeroed in place, each start ended with "its files are of another network or data format", which was false and gave no remedy. No data is lost that the peers lack, and no answer is wrong.

**Cause.** With no label and no valid record, the store cannot tell damage from another network's folder, which it must not change.

**Open.** The message now gives both causes, and says to move `data` aside. `data/owner` cannot settle it, since it names a key, which may have served on another network. Going by `first-block`, which does name the chain, was not tried for lack of time.

**Tests.** `known_bug_a_node_whose_block_log_is_all_overwritten_starts`, in `crates/cli/tests/operating/data_folder.rs`.
