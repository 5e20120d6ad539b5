# One liar made the Python client raise or fail, with a redirection or cookies

Found by an outside reviewer. It broke C5.

**How it showed.** A 302 to `mailto:x` made `deliver` raise and lose its outcomes. 90 kB of cookies left 85 payments of 100 `Unknown`, since they went to honest nodes too.

**Cause.** `httpx.AsyncClient` keeps cookies, and parses `Location` even when it does not follow it.

**Fix.** The client uses httpx's bare transport, which does neither.

**Cost.** Proxy variables and credentials in a URL are ignored.

**Test.** `test_a_liars_redirections_and_cookies_harm_no_payment`, in `sdk/python/tests/test_load.py`.
