# With `--sign-with`, the mark of a used name confirmed a guess at the terms

**Cause.** [The mark](bug-stalled-pay-after-a-moved-folder.md) is named after a hash of the secret key and the terms, and other users may ask for it by name. With `--sign-with` the public key stood in for the secret.

| Option | Verdict |
|---|---|
| Take a signature for the secret | Some signers give another each time. A stalled run would then miss the mark, and pay twice |
| Close the marks to other users | Another user's stalled run would pay twice |
| **Close them, and show other users a mark of the public key and the name alone** | Chosen |

**Cost.** One more empty file in each place. Another user with the same key cannot use that name again, even for other terms: it sends nothing, and exits with 4.
That was so already for `--sign-with` after `--key`, and C14 is now listed as overstated for both. Runs that use only `--key`, as all of 0.3.0 did, are as before.

**Test.** `a_used_name_stops_another_users_run_and_confirms_no_guess_at_its_terms`.
