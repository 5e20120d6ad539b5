# A payment that was signed with the wrong key stayed in doubt for good

Found by an independent tester. It broke C3.

**How it showed.** `pay --save` with another account's key file exited with 4, and so did every later `resolve`. A till that obeys the exit codes could never sign that fare again.

**Cause.** Validators sign no absence for a bad signature, since the bytes may be a damaged copy of a payment that was made. The saved file can show that they are not, but nothing then proved the absence.

**Fix.** For an intact file whose transfer has expired, the command reads and proves every block of its life, as `resolve --in-export` does. If it is in none, it exits with 3. A second tester showed that a liar listed first used up all the time, so one more node now joins the search each second.

**Cost.** It follows the headers down from the latest block, and reads a lifetime of transfers. So for an old payment, or on a busy network, it needs a longer `--timeout`, and a node that still has those blocks. With a silent node it can take twice its timeout.

**Test.** `a_payment_with_the_wrong_key_is_proved_unpaid_once_it_has_expired`.
