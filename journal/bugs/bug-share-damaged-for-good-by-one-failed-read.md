# One failed read marked a sound share damaged for good

Found by the independent test of history. It broke D1 and D14. A second of read errors at every validator lost a segment, though no byte had changed. The mark also hid a share that `restore` had put back.

**Cause.** Missing, damaged and unreadable were one result. It wrote `.damaged`, which every start believed, and nothing read the file again. Opening a missing share also made an empty file under its name.

**Fix.** Reads of shares fail with a `Flaw`, which tells the three apart. A failure or a mark only makes the segment doubted: it is a gap, it is read again until it is sound or made anew, and the mark then goes. A missing share is neither created nor marked.

**Cost.** Doubted shares are read again and again, with rests of 2 to 60 s.

**Tests.** `a_share_is_held_again_whichever_one_read_of_it_fails` and `no_mark_hides_or_deletes_a_sound_share`.
