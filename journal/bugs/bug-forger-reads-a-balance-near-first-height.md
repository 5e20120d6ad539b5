# Near `history.first_height`, unsigned bytes gave a stranger any balance

Found by the independent test of the fixes to answers. It broke S7, and was never released.

**How it showed.** On a private network that had given up its first blocks, a forgery got `not_ready` if its sender could pay it, and `bad_signature` if not. Four requests gave an exact balance.

**Cause.** [The reserve holds back a transfer whose id a lost block may have](bug-id-paid-twice-above-first-height.md), but only once admission has passed it. The gateway took `not_ready` to tell only of the node.

**Fix.** A private gateway withholds the reserve's `not_ready` until the signature is checked. That costs the check.

**Test.** `a_forgery_learns_no_balance_while_a_lost_block_may_have_its_id`.
