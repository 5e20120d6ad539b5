# Under the systemd unit, a validator ran without its note of the last vote

**Cause.** `ProtectSystem=strict` makes the target of a link to another volume read-only, and a validator that could not write its note only warned. It would then not have noticed an old copy of `data/`.

**Fix.** The unit names `data`, `shares` and `progress` in `ReadWritePaths`, which follows links, and in `RequiresMountsFor`. A validator that cannot write there stops at its start. A follower needs no note, so it runs, and stops before the first write to a journal of votes if it becomes a validator.

**The first form** let `change submit` add such a follower, which then stopped at the handover, and with it a chain of two. A follower now looks twice a block, and tells the roll call, which refuses it as a joiner. It does so by an empty list in its report of links, since 0.3.0 could not decode a new field.

**Cost.** Such a validator does not come back from the upgrade until its operator acts. The changelog says how to tell beforehand.

**Tests.** The two tests of `progress` in `operating/own_folders.rs`, and `the_unit_awaits_and_may_write_each_folder_that_a_node_writes`. The unit was not run under systemd.
