# Editing `api.tls` or `api.listen` made a running node refuse every token

Found by the independent test of gateways. It broke S8 and O5.

**How it showed.** Seconds after the edit, and before any restart, each node called its own address an unlisted origin.

**Cause.** The default origins came from the file, and not from what the process served.

**Fix.** A reload starts from the settings that the node runs with, and takes only `[access]` from the file.

**Cost.** None.

**Tests.** `an_address_that_awaits_a_restart_leaves_tokens_good`.
