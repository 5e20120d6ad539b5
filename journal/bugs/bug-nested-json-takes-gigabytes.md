# One JSON body of 4 MiB took 450 MB

Found by the independent test of gateways. It broke S1.

**How it showed.** A transfer's `to` had an unknown field of nested lists. Sixteen such requests from one address took 3 GB.

**Cause.** `untagged` and two `flatten`s each copied all of `to` into a tree before looking at it.

**Fix.** `api::Payee` has a visitor, which reads each field into its type and stops at the first that it does not know.

**Cost.** An unknown field in `to` is `malformed`.

**Tests.** `a_tree_is_refused_before_it_is_read`.

**The first form** took a null `legs` or `reference` for an empty one, which the OpenAPI document forbids. `scripts/test-api` found that, and both are refused again.
