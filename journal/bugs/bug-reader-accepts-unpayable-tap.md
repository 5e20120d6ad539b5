# A reader accepted a tap that could never be paid

Found by the independent test of the clients.

**How it showed.** A card signed with its own key and named another. The reader took it, and the collection got `bad_signature`.

**Cause.** The reader's check ignored the key that the tap names, which the ledger goes by.

**Fix.** A tap that names another key than the given one fails the check.

**Cost.** None.

**Tests.** `test_a_reader_refuses_a_tap_that_names_another_key_than_its_signers`.
