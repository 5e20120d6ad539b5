"""R1: no node ends by itself. O18: a running node takes up a new [[followers]] entry within seconds.

The operators replace the followers in every validator's node.toml three times, 50 at a time. The limit is 64. With
`control` they write the same 50 each time.
"""

import time

import nacl.signing

from harness.net import main


def scenario(net, control):
    net.init(4, interval=500)
    net.start(*range(4))
    net.ready(*range(4))
    keys = None
    for _ in range(3):
        keys = control and keys or [bytes(nacl.signing.SigningKey.generate().verify_key).hex() for _ in range(50)]
        for i in range(4):
            net.configure(i, r"(?s)(^\[\[followers\]\].*)?\Z", "".join(f'[[followers]]\nidentity = "{key}"\n' for key in keys), count=1)
        time.sleep(4)
    if ended := {i: p.poll() for i, p in net.procs.items() if p.poll() is not None}:
        return True, f"validators ended, with these exit codes: {ended}. {net.log(min(ended)).splitlines()[-1]}"
    net.must("pay", "--dir", net.dir, "--from", 1, "--to", 2, "--amount", 1)
    return False, "all four validators run, and a payment was certified"


main(scenario)
