# Lowering `retention` did not revive a validator on a full disk

Found by the independent test of history. It broke R2 and O9.

**How it showed.** It stopped at every start, though all four had long sealed its oldest file.

**Cause.** A start prunes only what `.agreed` marks allow. Under `"forever"` none was written. Otherwise they were removed once their blocks had left the index, though those come back at a start while their file exists.

**Fix.** The marks are written under any retention, and stay.

A validator whose disk filled under 0.2.0 may have no marks. A start on a full disk therefore also takes a dropped second share for one, since that needs more validators' agreement than a mark does.

**Cost.** One empty file for each segment. After the upgrade a validator that keeps everything reads its shares once. One that has *lost* a second share may prune that segment early on a full disk, and is then one of the lost disks that history survives.

**Tests.** `nodes_beside_shares_can_prune_as_they_start_on_a_full_disk_without_peers` and `a_validator_without_marks_prunes_on_a_full_disk_as_far_as_it_has_dropped_its_second_shares`.
