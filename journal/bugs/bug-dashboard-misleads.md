# The dashboard denied payments, and showed holds as paid and revoked mandates as in force

**Found by.** The independent tests of the dashboard and of money.

**How it showed.** A hold of 900 that paid nothing looked like a draw of 900. A revoked mandate still said "may draw". Just after a payment, or on a node that had been paused, an order had "no payment".
A reference 2,500 lines back was not found, `1,2` showed account 12, and an owner's token could not open its own history's lines.

**Cause.** The page worked out what a transfer did from its kind and amount, and took a node's present view for all there is.

**Fix.** `report.js` shows the node's postings, and reads the hold or the mandate as it is now. Every "there is none" first asks for a fresh height, and a history begins at that height or is refused.
A search goes on until it has a line or the statement ends. A line opens by the account's own route. Figures that the node no longer gives are withdrawn.

**Cost.** A look-up takes up to three more requests, and waits for the open block to close. An ended hold does not say whether it was captured: the capture's page links to the hold.

**Tests.** Those in `crates/cli/tests/dashboard`, in Chromium, one of them behind a proxy's prefix. HTTPS was not tried.
