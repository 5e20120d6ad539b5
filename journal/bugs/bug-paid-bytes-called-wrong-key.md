# Paid bytes were refused as `wrong_key` after two more changes of key

Found by the independent test of the core. It broke A17.

**How it showed.** A reissued card paid, and its key was replaced twice before that transfer expired. Sent again, the bytes got a retryable refusal, and not `duplicate`.

**Cause.** The state remembers three keys. Admission refuses any other before it looks at the id, since it may be a stranger's.

**Fix.** The gateway looks the id up for such a refusal. A private one then asks its index of keys, for every such row alike, and tells only a key that the account had.
If the index cannot tell within a second, it compares the row with the bytes in the block. `not_ready` would never have ended where the index's blocks are gone.

**Tests.** `paid_bytes_stay_a_duplicate_however_often_their_key_is_replaced`, `paid_bytes_stay_a_duplicate_at_a_private_node_whose_index_lacks_their_key`.
