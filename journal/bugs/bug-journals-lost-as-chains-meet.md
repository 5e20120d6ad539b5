# Validators that started as two chains met lost their sound journals, and a choice then stopped the chain

Found by an outside tester. It broke O6.

**How it showed.** Three validators of one chain started together with one of a longer chain. All halted. After the operators chose the
chain of the three, one block committed and no more.

**Cause.** The other chain's certificates carry the same signatures. The fence took one for a lost vote, and deleted the journal before the chains
were compared. After the choice, three empty journals each waited for a finalization that needed their votes.

**Fix.** A journal that is found old is set aside, and leaves a mark with the view of the next possible choice above all that was shown. Under such a
choice it counts as whole, exactly as it would have if the validator had not started in between, since no vote below a choice counts as lost.
A vote that is shown above the choice still fences it. The first vote removes the mark.

**Cost.** None known. Not measured.

**Test.** `a_journal_that_was_found_old_is_kept_aside_and_is_no_loss_after_a_later_choice`.
