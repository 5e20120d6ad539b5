# An order that was signed outside the client was never paid once it missed an attempt

Found by a trial of the clients with a key in an HSM. All 20 attempts of a funded order expired, over 626 s.

**Cause.** `deliver` says `Expired` only at the vacancy, one longest lifetime after the expiry, in case the id has a second signer. Attempts are half a
lifetime apart, so by then the next two had expired, and the signer never caught up. Only Rust had `as_sole_signer`.

**Fix.** `Order::attempts` notes the order in the spec, and the submitter asks only for the absence of a transfer with that sender, id and one of those expiries.
Rust, Python and TypeScript share that code, and a program of 0.3.0 needs no change. Where one program lists the attempts and another delivers them,
Python and TypeScript now have `sole_signer` too.

Python also listed all 20 attempts with the fee that it knew at the first, so none was paid after a rise. Each now takes the fee when its turn comes.

**Not chosen.** The bytes cannot show that they are an order's, since its id must hash as it always has. A mark on the Python object is lost when the
bytes go to a signing service and back. An option alone leaves the obvious loop broken. Guessing from expiries that are half a lifetime apart still loses a minute.

**Cost.** A cache of up to a million orders, in programs that list attempts.

**Tests.** `an_order_that_is_signed_elsewhere_is_paid…` in Rust, Python and TypeScript, and `only_a_listed_attempt_is_called_expired_before_its_vacancy`.
