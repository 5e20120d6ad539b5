# An opening that was written with `new` lost its controller and reference

Found by the independent test of the clients. It broke C2 and C23.

**How it showed.** In TypeScript, `to: { new: key, controller: 1 }` was called paid, and the card had no controller.

**Cause.** The reader of `to` ignored any field that its form lacked. So did the browser's encoder.

**Fix.** Both refuse such a field, and the reader does so for every kind.

**Cost.** None.

**Tests.** `every_field_is_kept_or_refused`, and "an opening is not signed without the terms that it was given".
