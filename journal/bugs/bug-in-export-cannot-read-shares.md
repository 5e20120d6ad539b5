# After an export from shares, no payment in doubt could be settled

Found by the independent test of changes and disasters. It broke O7 and C24.

**How it showed.** `data/` was old or empty, and the export took its last blocks from shares. `--in-export` at that node exited with 4, since the node lacked those blocks.

**Cause.** `export-state` decodes shares above the log. A running node serves no block above its own log.

**Fix.** With `--old-node DIR`, `--in-export` reads the stopped folder that the export was made from. It follows the hashes down from the export's proof, through the log and the shares, so it believes the disk no more than it does a node.

A lone validator that committed what its shares prove would need no option. But f + 1 of those could take the old chain further while the new one runs. An export with those blocks in it could be as large as all history.

**Cost.** An operator has to ask on the client's behalf.

**Tests.** `a_payment_in_an_export_from_shares_is_found_in_the_folder_that_it_was_made_from`, `a_payment_in_an_open_block_outlasts_a_restore_is_exported_and_is_proved_to_be`.
