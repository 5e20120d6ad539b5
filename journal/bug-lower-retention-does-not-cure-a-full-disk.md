# Lowering `retention` did not revive a validator on a full disk

Found by the independent test of history. It broke R2 and O9.

**How it showed.** It stopped at every start, though all four had long sealed its oldest file.

**Cause.** A start prunes only what `.agreed` marks allow. Under `"forever"` none was written. Otherwise they were removed once their blocks had left the index, though those come back at a start while their file exists.

**Fix.** The marks are written under any retention, and stay.

**Cost.** One empty file for each segment. After the upgrade a validator that keeps everything reads its shares once. One whose disk filled under an earlier release may have no marks, and still needs some room first.

**Tests.** `nodes_beside_shares_can_prune_as_they_start_on_a_full_disk_without_peers`.
