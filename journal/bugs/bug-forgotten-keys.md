# After three changes of key, a transfer's fate could not be learnt

**Found by** reading the look-ups, and then by the black-box runs `journeys` and `committees`. The independent test of records found it for receipts on a public network.

**How it showed.** A paid or expired transfer by a key that was not the account's first, present or previous one got `unknown_account` for good.

**Cause.** A state remembers only those three keys, so any other looked like a stranger's. Keeping more in the state would change the roots of existing chains.

**Fix.** Each node derives an index of the changes of key from the blocks (`rpc/signers`), and `tollway_core::key_history` judges a key by it. New blocks are entered from memory.
Older ones are read only while a request needs them, so an upgrade does not read all history. Only the key of the transfer's sender counts, so a collector learns the fate of any tap.

**Tests.** `a_private_node_finds_a_payment_whose_key_was_replaced_twice_since`, `a_forgotten_key_learns_its_transfers_fates_even_from_a_node_that_has_only_peers_shares` and
`a_saved_index_of_keys_gives_the_same_answers_whether_it_is_sound_or_damaged`.

**Cost.** One more pass over each block's transfers, 56 bytes of disk a change, and up to 65 syncs every 512 blocks. To call a key a stranger's, for an account whose key has changed twice, takes
the whole history. So one such request makes a node with a new index read old blocks for a minute, and the answer is `not_ready` until it has read all.
