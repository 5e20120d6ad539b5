"""Signs with an Ed25519 key in an HSM, through PKCS #11. It needs the package python-pkcs11.

Call `hsm_key` from a program, or give this file to the commands:

    tollway pay ... --sign-with 'python hsm.py /usr/lib/softhsm/libsofthsm2.so TOKEN KEY'

The PIN is in the variable HSM_PIN.
"""

import os
import sys
from collections.abc import Callable
from typing import Any

import pkcs11
from pkcs11 import Attribute, Mechanism, ObjectClass

from tollway import OutsideKey

Sign = Callable[[list[bytes]], list[bytes]]


def open_key(library: str, token: str, label: str) -> tuple[bytes, Sign]:
    session = pkcs11.lib(library).get_token(token_label=token).open(user_pin=os.environ["HSM_PIN"])
    secret: Any = session.get_key(ObjectClass.PRIVATE_KEY, label=label)
    # Some HSMs wrap the point in two bytes of DER.
    public = session.get_key(ObjectClass.PUBLIC_KEY, label=label)[Attribute.EC_POINT][-32:]
    return public, lambda messages: [secret.sign(it, mechanism=Mechanism.EDDSA) for it in messages]


def hsm_key(library: str, token: str, label: str) -> OutsideKey:
    return OutsideKey(*open_key(library, token, label))


if __name__ == "__main__":
    _, sign = open_key(*sys.argv[1:])
    for signature in sign([bytes.fromhex(line) for line in sys.stdin]):
        print(signature.hex())
