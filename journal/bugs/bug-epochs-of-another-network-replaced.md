# `balance` overwrote another network's `epochs.json`

Found by the second independent test of the clients. It broke D5.

**How it showed.** Two geneses were in one folder, and each network had had a handover. After a command on the one, the other's certificates did not verify.

**Cause.** A command warned of a file that did not follow from its genesis, and then saved its own epochs over it.

**Fix.** Such a file is left alone, whether it is foreign, damaged or unreadable. The epochs go in `epochs-ID.json`, which the commands read too.

**Cost.** A damaged `epochs.json` stays until somebody removes it.

**Tests.** `two_networks_keep_their_epochs_in_one_folder`.
