# After a handover, a true saved certificate was called false

Found by the independent tests of changes and of the clients. It broke C1 and C13.

**How it showed.** With only genesis at hand, `resolve`, `pay --save`, `open --save` and `cancel` exited with 5 for a paid file, on every run, with every node in reach.

**Cause.** They checked the certificate before any node had been asked for its epochs.

**Fix.** `Client::learn_validators_of` asks for epochs if a finalization does not verify. One node's are enough to make it true, even on a chain that has stopped. It is called false only after a fresh block has shown that there are no more. Otherwise the exit code is 4.

**Cost.** With no quorum in reach, a forged finalization gets 4 after the timeout, and not 5 at once.

**Tests.** `a_certificate_of_later_validators_is_called_false_only_if_it_is`.
