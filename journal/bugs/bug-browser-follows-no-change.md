# The browser entry followed no change of fees or validators

Found by the independent test of the clients. It broke E4 and E11.

**How it showed.** After a handover a page answered `unknown` for every payment that it made. After a rise each was refused as `fee_raised`.

**Cause.** It knew only genesis.

**Fix.** It verifies boundaries as the wire specification says. `post` fetches them when a certificate fails or the fee has risen, and `learnEpochs` does so before the first transfer.

**Cost and limits.** A pairing for each change. It asks one node and proves no freshness, so that node can withhold a change. It cannot invent one.

**Tests.** `browser-epochs.test.ts`.
