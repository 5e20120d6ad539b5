# In Python, one signature of the wrong length gave other transfers false outcomes

Found by an outside tester. It broke C5.

**How it showed.** Three riders' signatures of 177, 15 and 0 bytes had an honest fare ordered and `Refused`. Signed anew, it paid twice. One of 63 bytes kept 50 other fares from being sent.

**Cause.** Rows are sent end to end, and `SignedTransfer` took a signature of any length. A number that could not be encoded likewise failed its whole call.

**Fix.** A transfer that cannot be encoded in its exact size cannot be made: the constructors raise `ValueError`, and keep copies of bytes that could change.

**Cost.** A few checks for each transfer, not measured.

**Tests.** `test_a_signature_that_would_shift_the_rows_after_it_is_an_error` and `test_a_number_that_would_fail_its_whole_request_is_an_error`, in `sdk/python/tests/test_liars.py`.
