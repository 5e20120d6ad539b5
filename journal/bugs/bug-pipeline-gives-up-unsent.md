# A long flow in one `Intake::send` was given up unsent, after one timeout

Found by an independent tester. `Unknown` is safe, but the guide promises an endless flow.

**How it showed.** One call was given 120,000 funded fares, with a timeout of 10 s and a capacity of 2,048. On a healthy network, about 80,000 came back `Unknown` just after the tenth second.

**Cause.** The deadline was computed once for the call, before any wait for capacity.

**Fix.** In a pipeline, a transfer's timeout begins once there is capacity for it. `deliver` and `resolve` keep one deadline for the call.

**Cost.** While nothing is certified, a `send` of more than the capacity takes one timeout for each capacity's worth.

**Test.** `a_transfer_that_waited_a_whole_timeout_for_capacity_is_still_sent`, in `crates/client/tests/scripted/delivery.rs`.
