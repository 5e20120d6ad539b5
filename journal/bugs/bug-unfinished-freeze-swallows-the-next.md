# `freeze` exited with 0 and froze nothing

Found by the independent test of fares. It broke F3.

**How it showed.** A `freeze` ended with 4, and was ordered. The card was unfrozen. Later the same command showed the old certificate, and the card went on paying.

**Cause.** An unfinished run never ages. That is right for a payment, which stays made, and wrong for `freeze`, `unfreeze`, `replace-key` and `set-controller`, which can be undone.

**Fix.** For those the old certificate ends the run only if f + 1 nodes show the change in force at a fresh block. Otherwise it is signed anew. Always signing anew would not do: an account cannot freeze itself twice, or replace a key that it has given up, and would be told that nothing changed. For such a change, all the listed nodes are enough.

**Cost.** One fresh block and one read of each node. A controller that lists too few nodes, or may not read the account, pays a second fee. With `--save` or `--order` a command names one transfer, and shows that as before.

**Tests.** `a_change_of_control_is_made_again_only_if_it_was_undone`.

**The first form** also repeated a `set-controller` that it could not confirm. The independent test of the fixes to the commands found that a controller who had handed control on was then told "refused". That change is now repeated only if a node shows another controller: `control_that_was_handed_on_is_not_handed_on_again_for_want_of_witnesses`. A `replace-key --by` that cannot be confirmed still costs a second fee.
