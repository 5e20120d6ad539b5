# After a rise in fees, a till with only genesis paid nothing by its deadline

**Found by.** The independent test of the clients.

**How it showed.** 0 of 60 funded orders with `--deadline 300ms` were paid. Each run exited with 4.

**Cause.** An order was signed again only at the next tick, a block interval later. The command saved epochs only after a handover, so each run began with the old fee.

**Fix.** `fee_raised` has the order signed again at once, and the epochs fetched if the answer did not announce them. The commands save every new epoch.

**Cost.** A command writes `epochs.json` beside genesis after any change.

**Test.** `a_till_with_only_genesis_signs_again_for_a_new_fee_at_once_and_saves_it`.

**What remains.** A transfer that a program signs itself before any request [still misses a rise](bug-fee-on-one-word.md).
