# `pay --batch --key` hung on 200,000 payers

**Found by.** The independent stress test.

**How it showed.** It took 5 GB, and had paid nothing long past its timeout.

**Cause.** It asked about every payer's key at once, with a client for each.

**Fix.** It asks about the 64 busiest, within a tenth of the timeout. The others are asked about only if an order is
refused for its key, 64 at a time.

**Test.** `a_batch_does_not_ask_about_each_of_many_payers`.

**Cost and limits.** Each further payer with a replaced key costs a refusal and a read.
