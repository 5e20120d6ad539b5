# `submit` counts a liar that says that it votes

Found by reading, with [the fix of unforced changes](bug-unforced-change-stops-the-chain.md), and then shown on real processes. It breaks E9, and has no fix.

**How it shows.** One of four validators sends no votes, and says that it is voting. `change --remove` of an honest one goes through unforced. The three that remain tolerate no fault, so the chain depends on the liar.

**Cause.** A validator is counted on its own word.

**Why there is no fix.** Counting the votes that arrive would catch only a liar that stops early. One that votes until the change is recorded has done all that an honest validator does. Assuming f liars besides the validators that are down
would refuse every move and removal among four, and every replacement of a dead one. In each such case the new committee, or the old one with its mover, has over f faulty.

**Test.** `known_bug_a_removal_is_refused_beside_a_liar_that_says_it_votes`.
