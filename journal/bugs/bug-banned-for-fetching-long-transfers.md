# A node that missed a large block of long transfers was banned for fetching it

Found by the independent test of fares. A validator was down for a block of about 10,000 taps. Every peer then disconnected it every 5 s, for
`a request for more than an answer holds`. It kept a gap, voted a third of the time, and with a second validator restarted the chain stalled. It broke R2 and D1.

**Cause.** A compact block says how many transfers a batch has, and not how long they are. The asker counted 141 bytes for each, up to 1 MiB,
and relied on an answer being allowed three times that. The server allowed 1 MiB.

**Fix.** At both ends, since nodes of 0.2.0 meet later ones. A server gives up to three times `FETCH_BYTES`, which is the most that such a node asks for. An asker
counts each batch at the most that it can weigh, and keeps that within `FETCH_BYTES`, which is the most that such a node gives.

The other limits between nodes were read. Frames, repairs, forwarded transfers and a block's download count weight, and manifests allow for the heaviest transfer.

**Cost.** A block of short batches takes up to three times as many requests, and as many more run at once. Full batches take no more.

**Tests.** `a_validator_that_missed_large_blocks_of_taps_fetches_them_and_is_not_banned` and
`requests_cover_a_block_and_each_fits_an_answer_whatever_its_transfers_weigh`.
