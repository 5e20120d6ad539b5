# Mandates that a thief gives with a controller's key outlast that key

**Cause.** A card's profile says whether the card's own key gave a mandate, so a new key for the card ends those. It does not say which of a controller's keys gave the others, and replacing the controller's key touches no card.

**Open.** A cure changes which draws are valid, and so needs a new protocol version. Until then the controller finds the mandates in its statement, and revokes each.

**Test.** `known_bug_a_controllers_new_key_ends_the_mandates_that_its_old_one_gave`.
