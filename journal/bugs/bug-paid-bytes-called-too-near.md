# A private gateway called paid bytes `expiry_too_near`

Found by the independent test of the gateway. It broke A17.

**How it showed.** For their last 1.5 s, ordered bytes were told to try another node, and not to fetch their certificate.

**Cause.** A private gateway withholds `duplicate` until it has checked the signature. The margin was checked before that, and overrode it.

**Fix.** There the margin's refusal waits for the signature too, and gives way to `duplicate`. It waits for every row: checking only the duplicates' signatures
would tell a forger which ids are taken. It still overrides `insufficient_reserve`, so a row that cannot be ordered watches no balance.

**Cost.** A private gateway checks the signature of a row that is too near its expiry, and counts that as its caller's waste.

**Test.** `ordered_bytes_are_a_duplicate_however_near_their_expiry_and_a_forgery_does_not_learn_it`.
