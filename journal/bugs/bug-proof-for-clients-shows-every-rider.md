# The last resort gave every client every rider's holds and spending

Found by the independent test of changes and disasters. It broke S7 and S21.

**How it showed.** The manual had operators hand out `proof.json`. With no key, anyone could read from it each hold, mandate, day's spending, controller, freeze and tap counter.

**Cause.** One file served both `genesis`, which needs the profiles, and `--in-export`, which needs only the last block.

**Fix.** An export also writes `for-clients.json`, from a type that lists its fields. So a field that the proof gains later stays out. `genesis` and `verify` refuse that file, since it proves no account.

**Cost.** None. A `proof.json` that was handed out cannot be called back.

**Test.** `the_file_for_clients_has_only_what_names_the_exported_blocks`.
