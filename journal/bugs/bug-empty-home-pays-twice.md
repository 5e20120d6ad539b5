# An interrupted `pay` paid twice from a new, empty home folder

Found by the independent test of the clients. It broke C8 and C15.

**How it showed.** A `pay` was interrupted, and typed again where the home folder was empty and writable, as in a new container. The payee got 500 for a fare of 250. And after `resolve` beside a hung `pay`, the next equal `pay` paid nothing.

**Cause.** The spare claim beside genesis was read only if the home folder could not be written, since it might be of a payment that was finished from elsewhere. Nothing recorded that a payment was finished, but for the removal of its claim, and a claim that is locked or out of reach cannot be removed.

**Fix.** Both copies of a claim count alike. A run that finishes another's payment leaves a mark with that transfer's id in every folder that it reaches, and a mark voids every copy. The spares and their rules are gone. If one of the two folders cannot be written, the current folder takes its copy.

**Cost.** Two users who share a key and a genesis.json now share its unfinished payments, as they always did with `--dir`: nothing tells a second user from the first with a new home. Each resumed payment leaves an empty file. A run that shares no folder with the earlier one cannot know of it.

**Tests.** `an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes`, `an_unfinished_payment_is_found_once_with_any_copy_of_genesis` and `a_payment_that_is_resolved_while_its_run_hangs_is_finished`.
