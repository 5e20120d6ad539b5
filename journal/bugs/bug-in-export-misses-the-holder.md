# `resolve --in-export` told a second signer that its id was unpaid

Found by reading, in the search for the causes of false absences. It broke C24.

**How it showed.** Two replicas signed one id, and one transfer was paid. The other got exit code 3, which allows signing again on the new network.

**Cause.** The search was for the exact transfer.

**Fix.** It is for any transfer with that sender and id whose expiry is within one longest lifetime. A payment gives 6 and a cancel 3, as on a running network.

**Cost.** It reads the blocks of three lifetimes, and not of one.

**Tests.** `an_export_shows_a_second_signer_what_holds_its_id`.
