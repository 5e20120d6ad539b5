# Private look-ups of transfers that name a key

A transfer may name the key that signs it, so a good signature no longer shows that it comes from its account. A private node therefore also asks whether the account has, or lately had, that key.
Reading that code found three faults.

| Fault | Now | Test |
|---|---|---|
| The key was checked before the signature. A forgery got `bad_signature` if it named the account's key, and otherwise `unknown_account`. So anyone who knew a card's public key could find its account (S7) | The signature comes first | `a_forgery_that_names_a_key_does_not_tell_whose_key_that_is` |
| The key was checked against whatever state the node had. One that had missed a change of key answered a paid transfer with `unknown_account` (A4) | That answer takes a fresh state | `a_private_node_that_is_behind_does_not_call_the_sender_with_a_new_key_unknown` |
| An account remembers only its first key, its present one and the one before. A transfer by any other gets `unknown_account`: from a private node even if it is paid, and from any node if it expired unpaid (A4, C3) | [An index of the changes of key](bug-forgotten-keys.md) | `a_private_node_finds_a_payment_whose_key_was_replaced_twice_since` |
