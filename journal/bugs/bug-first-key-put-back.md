# An account that got its first key back could not pay with it

Found by the independent test of the core. It broke A4 and F6.

**How it showed.** A lost card was found, and its key put back. Its plain transfers were refused as `wrong_key`, and passed only if they named that key.

**Cause.** Admission took an unnamed key for a replaced one whenever the profile had any key.

**Fix.** It compares the profile's key with the first. That changes which blocks are valid, so it is part of protocol version 4. Below that, name the key, as orders and the commands do. No node can admit it unnamed there: one of 0.2.0 would derive another block.

**Test.** `from_version_4_a_first_key_that_is_put_back_need_not_be_named`. Expected to fail: `known_bug_below_version_4_a_first_key_that_is_put_back_need_not_be_named`.
