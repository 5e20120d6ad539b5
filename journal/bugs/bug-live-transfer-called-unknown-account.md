# A private node said `unknown_account` of a live transfer that was then paid

**Found by** the independent test of the gateway.

**How it showed.** A transfer by a new key was looked up before the change of key was executed, and was refused as if nothing more could be learnt.

**Cause.** The check for forgeries also refused unknown keys, whatever the expiry.

**Fix.** Such a row stays pending until it expires. It is not searched for, and its key is judged again after each block.

**Test.** `a_stranger_who_signs_with_a_key_of_its_own_learns_nothing_of_an_account`.

**Cost.** A stranger's look-up can wait, within the limits of any other.
