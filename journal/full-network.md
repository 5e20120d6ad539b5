# Runs among 100

## Does the small model predict the new lanes?

**The question.** Capacity by attendance, vouches, fewer claims, the round beside the batch and the client's windows were all measured among 4 to 16 validators.
Their costs grow with the committee, and 32 cores cannot run 100 validators at 90,000/s with the burn. Do T1, T3, T4 and T5 move among 100 as they do in the model, and if not, in which stage?
No smaller network answers it, since both failures need a bare quorum of 67 with its slowest machine.
