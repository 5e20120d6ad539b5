# What a replaced key learns, and why the index of keys stays

## The problem

A state remembers three keys of an account: its first, its present one and the one before. Each node therefore keeps an index of the changes of key, so that it can tell
a forgotten key from a stranger's. Four faults were found in or beside it, on 0.3.0:

| Fault | How it showed |
|---|---|
| Look-ups that overlapped threw the index away | The runtime allows one handle to a file, and a refused `open` was taken for damage. It was logged 443 times in 17 recorded runs |
| One flipped bit in a head file's first 4 KiB spoilt the index for good | The file no longer opened, so every save failed, and the unsaved part was dropped each time |
| A replaced key learnt whether a guessed id was taken | It heard `duplicate` of a taken id and an absence of a free one, for two lifetimes. An order's id can be guessed |
| While the index could not judge a key, anyone learnt the same from the time of the answer | A taken id cost a read of its block |

## Options

| | What it ends | What it costs | |
|---|---|---|---|
| Delete the index. Tell any key but the present one only of its own certified bytes, and demand the present key or a credential for the rest | Both faults of the index, and the first leak | See below | Not taken |
| Keep every key in the state | The index | A new protocol version, and a state that anyone can grow for a fee | Not tried |
| Mend the index, and change no answer | Both faults of the index | Both leaks stay | Not enough |
| Mend the index, and tell a replaced key only what the blocks up to its replacement show | All four | Whoever has only the old key gets no outcome for what was unpaid at the change | **Taken** |

Deleting the index looked best, at 400 lines fewer. It fails in two ways, which were found by reasoning:

- **A credential does not replace it.** Take an unpaid, expired transfer that names a key which the state does not remember. If the account once had that key, the asker is owed an
  absence (C3, C13). If it never did, the bytes must not be called expired (A4). Only the history tells the two apart, on a public network too. So one of those promises would have to say less.
- **It widens the second leak.** With no index, every stranger's bytes must be compared with the holder of their id, at every node and for ever. That is the read whose time leaks.

## What was built

**The index.** A lock for each bucket is held while its file is open. Keeping all 66 files open would also do, but takes descriptors that clients and peers need. A file whose runtime
header is damaged is removed by the next save. A bucket that is then short fails its checksum, and the index begins again, as it did before.

**A replaced key.** It gets an absence only if every block that the absence rests on came before its replacement, and it is shown only holders from before then. The search for its
transfer stops at that block, so its time does not depend on later keys either. Everything else is `pending` until it expires and `wrong_key` afterwards, whatever became of the id.
That includes a later key's cancel: a cancel names only an id and an expiry, and both can be guessed.

**Whoever may read the account** is answered as on a public network: a token of the present key, or a credential that names the account. Until now that took the scope `ledger`.
The right is judged for each row, by the same state as the row's own key. `resolve` takes `--key` for this.

**A key that cannot be judged,** after a second's wait for the index, is compared with the holder of its id. That search gets a fixed second, and the answer waits for all of it unless the bytes are found.
A search that takes longer gives `not_ready` or `pruned`, as a free id does.

A draft ran that search during the wait for the index, to save the second. It leaked, as a test with reads of 80 ms showed. Once the index could judge the key, the next search queued behind the
dropped one, and the answer took 1.7 s for a taken id and 0.9 s for a free one. The queue is still shared. So while a node's index cannot judge a key, someone who times other searches there
could notice one read more. That was not tried.

## What cannot be had

A thief with the old key and an honest till that still has it send the same bytes, and a thief can date them as it likes. So a node must give both one answer:

- An absence, whatever became of the id, has the till sign again a fare that the new key paid.
- A true answer tells the thief what the new key paid.
- No answer leaves the fare in doubt until someone asks with the present key or a credential.

0.3.0 gave the second for two lifetimes, and the third after that. Now it is always the third. The doubt covers a transfer that expires after the change, and for a vacancy, which
the clients ask for unless they pay by order, one that expires up to a lifetime before it. Orders lose nothing: one that was paid is still found, and one whose key is wrong stayed `Unknown` before.
C3, C7, C13, F6 and F10 are therefore still broken for someone who has nothing but a replaced key.

## Tests

`a_replaced_key_cannot_tell_whether_a_guessed_id_is_taken`, `the_present_key_or_a_credential_learns_every_fate_of_a_replaced_keys_transfers`, the two named
`the_time_of_an_answer_does_not_tell_…`, which slow a simulated disk's reads to 80 ms, `reads_of_one_bucket_may_overlap_one_another_and_a_save` and `files_that_no_longer_open_are_replaced_by_the_next_saves`.
Expected to fail: `known_bug_a_replaced_key_gets_a_certificate_as_a_second_signer` and `known_bug_a_replaced_key_gets_an_outcome_for_what_was_unpaid_at_the_change`.
