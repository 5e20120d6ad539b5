# `export` replaced an earlier archive, and commands did not sync what they wrote

Found by outside reviewers. It broke D5 and O4.

**How it showed.** Once a node had pruned, `export` advised a later `--from`. With the same `--out` that replaced the only copy of the earlier blocks. And after exit code 0,
a power cut could empty the files of `export`, `export-state`, `keygen`, `genesis` and `join`, or lose the name of a key.

**Cause.** Each command wrote files in its own way. Some synced the file, and one its folder.

**Fix.** All write through `node/process/durable.rs`: a temporary file is synced, gets its name only if that is free, and its folder is synced, as are new folders above it.
`export` also looks before it begins, so as to fail early. The Python client's `SecretKey.save` syncs its folder.

**Cost.** A second export needs another folder. A few syncs for each command.

**Tests.** `an_archive_is_never_replaced_and_can_be_made_in_parts` and `every_command_syncs_what_it_wrote_and_the_folders_that_list_it`, in `crates/cli/tests/operating`.
The second logs the program's real calls of `fsync`. `test_a_saved_key_is_synced_with_its_folder` is Python's.
