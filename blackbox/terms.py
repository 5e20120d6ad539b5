"""The bytes and the JSON of transfers with terms, and what each pays, by docs/wire.md."""

import struct
from typing import Any, NamedTuple

# In the order of their tags. A form is a struct format, with `?` before it for an option.
ACTIONS = {
    "pay": {"to": "I"},
    "open": {"owner": "32s", "controller": "?I"},
    "split": {"legs": "legs"},
    "hold": {"to": "I", "lasts_ms": "I"},
    "capture": {"payer": "I", "hold": "QI", "legs": "legs"},
    "freeze": {"account": "I"},
    "unfreeze": {"account": "I"},
    "replace_key": {"account": "I", "owner": "32s"},
    "set_controller": {"account": "I", "controller": "I"},
    "cancel": {},
    "decline": {
        "by": "I",
        "quoted_amount": "Q",
        "quoted_fee_limit": "Q",
        "lasts_ms": "I",
        "sender_key": "?32s",
        "sender_signature": "64s",
    },
    "tap": {
        "card": "I",
        "counter": "Q",
        "valid_until": "Q",
        "card_key": "?32s",
        "card_signature": "64s",
    },
}
MONEY = ("quoted_amount", "quoted_fee_limit")
CONTROLS = ("freeze", "unfreeze", "replace_key", "set_controller")


class Terms(NamedTuple):
    kind: str
    key: bytes | None = None
    reference: bytes = b""
    legs: tuple[tuple[int, int], ...] = ()
    to: Any = None
    owner: Any = None
    controller: Any = None
    lasts_ms: Any = None
    payer: Any = None
    hold: Any = None
    account: Any = None
    by: Any = None
    quoted_amount: Any = None
    quoted_fee_limit: Any = None
    sender_key: Any = None
    sender_signature: Any = None
    card: Any = None
    counter: Any = None
    valid_until: Any = None
    card_key: Any = None
    card_signature: Any = None


def pack(form: str, value: Any) -> bytes:
    if form == "legs":
        return bytes([len(value)]) + b"".join(pack("IQ", leg) for leg in value)
    if form == "reference":
        return bytes([len(value), *value])
    if form[0] == "?":
        return b"\0" if value is None else b"\1" + pack(form[1:], value)
    return struct.pack("<" + form, *(value if isinstance(value, tuple) else [value]))


def unpack(form: str, reader: Any) -> Any:
    if form == "legs":
        return tuple(unpack("IQ", reader) for _ in range(reader.u8()))
    if form[0] == "?":
        return unpack(form[1:], reader) if reader.tag(2) else None
    values = struct.unpack("<" + form, reader.take(struct.calcsize("<" + form)))
    return values if values[1:] else values[0]


def encode(terms: Terms) -> bytes:
    head = pack("?32s", terms.key) + pack("reference", terms.reference)
    fields = (pack(form, getattr(terms, name)) for name, form in ACTIONS[terms.kind].items())
    return head + bytes([list(ACTIONS).index(terms.kind)]) + b"".join(fields)


def decode(reader: Any) -> Terms:
    key, reference = unpack("?32s", reader), reader.take(reader.u8())
    kind = list(ACTIONS)[reader.tag(len(ACTIONS))]
    fields = {name: unpack(form, reader) for name, form in ACTIONS[kind].items()}
    return Terms(kind, key, reference, **fields)


def to_json(terms: Terms) -> dict[str, Any]:
    def written(name: str, value: Any) -> Any:
        if name == "legs":
            return [{"to": to, "amount": str(amount)} for to, amount in value]
        if name == "hold":
            return {"height": value[0], "index": value[1]}
        if name in MONEY:
            return str(value)
        return value.hex() if isinstance(value, bytes) else value

    given = [name for name in ("kind", "key", "reference") if getattr(terms, name)]
    return {name: written(name, getattr(terms, name)) for name in [*given, *ACTIONS[terms.kind]]}


def from_json(fields: dict[str, Any]) -> Terms:
    def read(name: str, value: Any) -> Any:
        if name == "legs":
            return tuple((leg["to"], int(leg["amount"])) for leg in value)
        if name == "hold":
            return value["height"], value["index"]
        if name in MONEY:
            return int(value)
        return bytes.fromhex(value) if isinstance(value, str) and name != "kind" else value

    return Terms(**{name: read(name, value) for name, value in fields.items()})


def tap_message(payee: int, amount: int, tap: Terms) -> bytes:
    numbers = pack("IIQQQ", (tap.card, payee, amount, tap.counter, tap.valid_until))
    return numbers + pack("?32s", tap.card_key) + pack("reference", tap.reference)


def kind_of(transfer: Any) -> str | None:
    return transfer.to.kind if isinstance(transfer.to, Terms) else None


def signer(transfer: Any) -> int:
    return int(transfer.to.by if kind_of(transfer) == "decline" else transfer.sender)


def payments(transfer: Any) -> list[tuple[int, int, int]]:
    """Each is a payer, a payee and an amount. An opening has no payee yet, and is left out."""
    terms, sender, amount = transfer.to, transfer.sender, transfer.amount
    match terms.kind:
        case "pay":
            return [(sender, terms.to, amount)]
        case "split":
            return [(sender, to, part) for to, part in terms.legs]
        case "capture":
            return [(terms.payer, to, part) for to, part in terms.legs or [(sender, amount)]]
        case "tap":
            return [(terms.card, sender, amount)]
    return []


def faults(transfer: Any) -> list[str]:
    """Every reason for which its terms are never valid. The documents give these no order."""
    terms, kind, amount = transfer.to, transfer.to.kind, transfer.amount
    parts = [part for _, part in terms.legs]
    is_bare = not terms.key and not terms.reference
    found = {
        "self_transfer": transfer.sender in (terms.to, terms.payer, terms.card, terms.by)
        or any(payer == payee for payer, payee, _ in payments(transfer)),
        "zero_amount": (kind in ("pay", "split", "hold", "tap") and not amount) or 0 in parts,
        "bad_terms": ((kind == "split" or bool(parts)) and sum(parts) != amount)
        or (kind == "hold" and not terms.lasts_ms)
        or (kind == "set_controller" and terms.account == terms.controller)
        or (kind in (*CONTROLS, "cancel", "decline") and amount > 0)
        or (is_bare and (kind == "pay" or (kind == "open" and terms.controller is None))),
    }
    return [code for code, applies in found.items() if applies]
