# A test expected a validator to check a signature that it need not

Found by a failing test. It broke no promise.

**How it showed.** Once, `a_validator_whose_key_file_is_damaged_blames_no_one_and_stops` gave up waiting for the validator to stop. It had restarted a moment before, and one transfer of the damaged account had been certified through its peers.

**Cause,** by reading. A validator that lags gets a block only once it is committed, and then checks no signature. So it never used the key.

**Fix.** The account pays in 20 blocks. Pausing another validator, so that the quorum needs this one, was tried first: the chain then stood still for longer than the transfer lived.

**Cost.** None to the system.
