# A choice undid certified blocks that the shares still had

Found by the independent test of the operator's tools. It broke P1, P8, R18 and O6.

**How it showed.** Every validator lost `data/`, kept `shares/` and was restored from a backup. All showed the backups' last block, and the operators chose it, as the recipe says. The same money was then spent again, though `export-state` could read the first payment from the shares.

**Cause.** A start compared the choice with the log, the headers and the snapshots, but not with the shares.

**Fix.** A validator whose log ends at or below the chosen block does not start while a share has a finalization above it, in a view between its last block's and the choice's. The message points to the last resort, which keeps those payments. A validator that started with no blocks is not asked, since it may be of the other chain.

The independent test of this fix found two faults in its first form. Validators that had not yet fetched the chosen block were not asked. And a finalization by unknown validators counted as given up whatever its view, so one validator that was restored from before a choice and a handover refused to start.

**Cost.** One seat's share cannot be decoded, so that of another chain can be mistaken for a later one. Its operator then has to move it away.

**Test.** `too_low_a_choice_is_refused_while_shares_have_the_later_blocks`, and `a_validator_on_a_disk_from_before_a_choice_and_a_handover_starts_beside_its_later_shares`.
