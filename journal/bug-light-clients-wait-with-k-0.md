# With k = 0, under overload, light clients can wait four blocks where three are allowed

**Open.** Found by seed 9302799 of the simulation. It breaks the bound by which the simulation judges P6. No fare expires.

**How it shows.** Four validators and a follower have k = 0 and links of 40 ms, and three bulk clients offer twice what the blocks hold. With that plan, light clients waited over three blocks in 9 seeds of 24, and 4.1 at worst.
The previous release did so in 8.

**Cause.** Not found, and no fix was tried.

**Test.** `known_bug_light_clients_are_served_promptly_under_overload_with_k_0`, in `crates/rig/tests/simulation.rs`.
