# A page of an unlisted origin could submit transfers

Found by the independent test of gateways. It broke S11.

**How it showed.** Chromium posted a transfer as `text/plain`, which needs no preflight, and it was ordered.

**Cause.** The node only withheld the header that lets a page read the answer.

**Fix.** A request under `/v1/` with an `Origin` that is neither listed nor the node's own gets `forbidden`.

**Cost.** A program that sends an `Origin` of its own must be listed.

**Tests.** `an_unlisted_page_cannot_submit_by_a_request_that_needs_no_preflight`.
