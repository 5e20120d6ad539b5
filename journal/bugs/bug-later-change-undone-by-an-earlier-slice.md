# A certified revocation was undone by a controller's earlier change

Found by the independent test of the rules for money. It broke F3, F13, F14 and F18.

**How it showed.** A controller gave a mandate and got its certificate. The card then revoked it and got its own, in a later slice of that block. The payee could still draw. A lower cap, a grant after a revocation, and a freeze after an unfreeze were lost in the same way.

**Cause.** Execution puts a block's changes by the controller last. That was sound while two changes in one block were always concurrent.

**Fix.** The account's own change waits for the next block: `Reserve::is_overruled`. [The decision](../slices-in-order.md) says who asks that at version 6, and at 7.

**Cost.** Protocol version 7. Such a change takes up to one interval more. At version 6 the client delays every own mandate or freeze that it delivers until the open block closes.

**Tests.** `of_any_two_changes_in_two_slices_the_later_holds_or_waits_for_the_next_block`, `a_revocation_never_follows_its_controllers_grant_within_a_block`, `at_version_6_an_own_freeze_is_sent_only_after_asking_for_the_open_blocks_close`.
