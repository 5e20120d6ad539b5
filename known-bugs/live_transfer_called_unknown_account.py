"""A4, A20: `unknown_account` is true. api.md: "At /v1/certificates: the transfer has expired, and its signature cannot
be checked". wire.md: "From /v1/certificates, there is no more to learn".

A replacement card signs a fare with its new key, and /v1/certificates of a private node is asked to wait for it, just
before the change of key is ordered. The fare has 30 s to live, and is paid a moment later. So the node must say
`pending` or `ordered`. With `control` the network is public.
"""

import terms
from nacl.bindings import crypto_sign_keypair

from harness import transfers
from harness.net import main


def scenario(net, control):
    net.launch(4, 0, *([] if control else ["--private"]))
    transfers.pay(net, 20_000)
    public, secret = crypto_sign_keypair()
    fare = transfers.sign(net, 5, terms.Terms("pay", key=public, to=2), 150, secret=secret)
    said = transfers.post(net, 1, "/v1/certificates", fare, 1000)
    transfers.deliver(net, transfers.sign(net, 5, terms.Terms("replace_key", account=5, owner=public), 0))
    height = transfers.deliver(net, fare)
    return (said == "unknown_account", f"/v1/certificates said `{said}` of a live transfer, which was then ordered in block {height}")


main(scenario)
