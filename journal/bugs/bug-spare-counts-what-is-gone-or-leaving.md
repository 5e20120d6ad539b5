# `spare` counted shares that were gone, and validators that were leaving

Found by the independent tests of history and of suspected losses. It broke D7 and D9: wipes that went by `spare` lost history.

**Causes.** A validator claimed shares from a catalogue that it made at its start, so it went on claiming them after `shares/` was emptied. And the poll counted by the sitting committee, so during the notice of a removal it offered the disk that the leaver was about to use up.

**Fix.** The folder is listed at each poll, and the catalogue follows it. Above 10,000 segments it is listed less often, and at once if a share picked at random is missing. `spare` is the least over the sitting committee and each recorded one, and is not shown between the recording of a change and the next poll.

**A mistake in the first fix.** A folder whose volume was away counted as emptied, so the validator began to make its shares again, could not create them, and stopped. The independent test of the fixes found that. No share is begun until the folder is back: `a_folder_that_is_away_stops_nothing_and_its_shares_count_again_once_it_is_back`.

**Cost.** A listing every 2 s. `spare` falls when a removal is recorded, and not when it takes effect.

**Tests.** `emptying_the_shares_of_running_validators_as_spare_allows_loses_no_history`, `no_disk_is_spare_while_a_holder_is_about_to_leave` and `shares_are_claimed_only_while_they_are_in_the_folder`.
