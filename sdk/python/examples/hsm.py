"""Signs with an Ed25519 key in an HSM, through PKCS #11. It needs the package python-pkcs11.

Call `hsm_key` from a program, or give this file to the commands:

    tollway pay ... --sign-with 'python hsm.py /usr/lib/softhsm/libsofthsm2.so TOKEN KEY'

The PIN is in the variable HSM_PIN.
"""

import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pkcs11
from pkcs11 import Attribute, Mechanism, ObjectClass

from tollway import OutsideKey

Sign = Callable[[list[bytes]], list[bytes]]


#: A login is the whole program's, so a token's keys share one session, and take turns at it.
SESSIONS: dict[tuple[str, str], Any] = {}
TURN = threading.Lock()
LOST_LOGIN = (
    pkcs11.SessionHandleInvalid,
    pkcs11.SessionClosed,
    pkcs11.UserNotLoggedIn,
    pkcs11.NoSuchKey,
)


def find(library: str, token: str, kind: ObjectClass, label: str) -> Any:
    """Logs in if there is no login, or it has been lost."""
    if session := SESSIONS.get((library, token)):
        with suppress(*LOST_LOGIN):
            return session.get_key(kind, label=label)
        with suppress(pkcs11.PKCS11Error):
            SESSIONS.pop((library, token)).close()
    session = pkcs11.lib(library).get_token(token_label=token).open(user_pin=os.environ["HSM_PIN"])
    SESSIONS[library, token] = session
    return session.get_key(kind, label=label)


def open_key(library: str, token: str, label: str) -> tuple[bytes, Sign]:
    def sign(messages: list[bytes]) -> list[bytes]:
        with TURN:
            secret = find(library, token, ObjectClass.PRIVATE_KEY, label)
            return [secret.sign(message, mechanism=Mechanism.EDDSA) for message in messages]

    with TURN:
        # Some HSMs wrap the point in two bytes of DER.
        return find(library, token, ObjectClass.PUBLIC_KEY, label)[Attribute.EC_POINT][-32:], sign


def hsm_key(library: str, token: str, label: str) -> OutsideKey:
    return OutsideKey(*open_key(library, token, label))


if __name__ == "__main__":
    _, sign = open_key(*sys.argv[1:])
    for signature in sign([bytes.fromhex(line) for line in sys.stdin]):
        print(signature.hex())
