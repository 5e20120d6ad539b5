# A revoked credential went on reading

Found by the independent test of gateways. It broke S8.

**How it showed.** With any mistake in `node.toml`, a new `revoked.txt` was ignored. And `credential revoke` turned a linked list into a copy, which later revocations never reached.

**Cause.** One loader read both files, and all of `node.toml`, or nothing. The command renamed its new file over the link.

**Fix.** Each file sets its own part of the policy. `[access]` and the peers are each read whatever is wrong with another setting's value, so a removed issuer or follower goes too, and the log says that the node would not start again. A table of an unknown name still holds both up, since it may be one of them, misspelt. The command locks and replaces the file that the link leads to.

**Cost.** The command must be able to write in that file's folder.

**Tests.** `a_mistake_in_one_file_or_setting_holds_up_no_other` and `a_linked_list_of_revocations_stays_linked`.

**The first form** read a node.toml that had lost the line `[access]` as one with no issuers. The independent test of the fixes found that. The old value now stays, as the end of `a_mistake_in_one_file_or_setting_holds_up_no_other` shows.
