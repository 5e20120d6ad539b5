# After a power cut, `export-state` named a block that no node could export

Found by the independent test of suspected losses. It broke O7.

**How it showed.** Step 4 of the last resort failed on every node.

**Cause.** A commit's header and its record in the log are synced side by side. The export went by the length of the file of headers, which can win that race.

**Fix.** If the log has every block up to that header and lacks only their proof, the export does not name them. If they have transfers it still says that there is a later block, since a log that was cut short looks the same. Syncing the header after the log would also do, and would add a sync to every payment's wait.

**Cost.** In that case `join` needs `--leave-out-above`.

**Tests.** `an_export_names_no_block_whose_header_alone_has_outlived_a_power_cut`.
