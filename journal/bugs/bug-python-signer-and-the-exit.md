# Python's `OutsideKey` failed after the main thread, and held up the exit

**Found by.** The independent tests of the clients and of outside tools.

**How it showed.** In a worker thread every order ended with "cannot schedule new futures". After one hung call, the program never exited. `hsm.py` raised `UserAlreadyLoggedIn` for a token's second key.

**Cause.** Python shuts executors down when the main thread ends, and joins their threads. In PKCS #11 a login is the whole program's.

**Fix.** Each key has a daemon thread and a queue. `hsm.py` shares one session among a token's keys, and logs in again if that is lost.

**Cost.** A token's keys sign in turn. A call that never returns still holds up that key's later calls, since a session serves one caller.

**Tests.** `test_a_key_signs_after_the_main_thread_and_one_that_hangs_holds_up_no_exit`, `test_a_key_in_an_hsm_pays_draws_cancels_and_reads`.
