"""The SDK agrees, byte for byte and verdict for verdict, with `docs/vectors.json`."""

import json
from collections.abc import Callable
from typing import Any

import pytest
from program import ROOT

from tollway import (
    Absence,
    BalanceProof,
    Certificate,
    ChainSpec,
    Code,
    Credential,
    ForkProof,
    MalformedError,
    Order,
    Position,
    ProofError,
    ReceiptProof,
    SecretKey,
    SignedTransfer,
    Signer,
)

VECTORS = json.loads((ROOT / "docs/vectors.json").read_bytes())
SPEC = ChainSpec(VECTORS["genesis"])


def cases(kind: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", VECTORS[kind], ids=lambda case: case["name"])


def signed(text: str) -> SignedTransfer:
    return SignedTransfer.decode(bytes.fromhex(text))


def expect(case: Any, verify: Callable[[bytes], object]) -> None:
    if case["result"] is None:
        with pytest.raises((ProofError, MalformedError)):
            verify(bytes.fromhex(case["encoding"]))
    else:
        assert verify(bytes.fromhex(case["encoding"])) == case["result"]


def as_json(position: Position) -> dict[str, int]:
    return {"height": position.height, "index": position.index_in_block}


def test_genesis_hashes_to_the_networks_id() -> None:
    assert SPEC.id.hex() == VECTORS["network"]


@cases("orders")
def test_an_order_has_the_same_attempts_in_every_client(case: Any) -> None:
    first, key = signed(case["encoding"]), SecretKey(bytes.fromhex(case["secret_key"]))
    terms = first.transfer.sender, first.transfer.payee, first.transfer.amount
    order = Order(case["order_id"], case["placed_at"], *terms)
    assert next(order.attempts(SPEC)).sign(SPEC, key) == first
    assert [attempt.expires_at for attempt in order.attempts(SPEC)] == case["expiries"]
    assert order.expires_at(SPEC) == case["expiries"][-1]
    for holder in case["holders"]:
        assert order.is_paid_by(signed(holder["encoding"]).transfer) == bool(holder["result"])


def test_a_vote_key_with_anothers_proof_of_possession_is_rejected() -> None:
    first, second, *rest = VECTORS["genesis"]["validators"]
    validators = [first | {"possession": second["possession"]}, second, *rest]
    with pytest.raises(ProofError):
        ChainSpec(VECTORS["genesis"] | {"validators": validators})


def test_codes_have_the_same_names_and_numbers() -> None:
    assert list(Code) == VECTORS["codes"]


def test_signing_gives_the_same_bytes() -> None:
    transfers = []
    for case in VECTORS["transfers"]:
        key = SecretKey(bytes.fromhex(case["secret_key"]))
        transfers.append(signed(case["encoding"]).transfer.sign(SPEC, key))
        assert key.public.hex() == case["public_key"]
        assert transfers[-1].encode().hex() == case["encoding"]
        assert transfers[-1].transfer.amount == int(case["json"]["amount"])


def test_invalid_terms_get_the_same_code() -> None:
    for case in VECTORS["terms"]:
        expected = case["refusal"]
        assert signed(case["encoding"]).transfer.flaw(SPEC.rules) == expected


@cases("certificates")
def test_certificates_get_the_same_verdict(case: Any) -> None:
    assert Certificate.decode(bytes.fromhex(case["encoding"])).encode().hex() == case["encoding"]
    expect(case, lambda data: list(map(as_json, Certificate.decode(data).verify(SPEC))))


@cases("absences")
def test_absences_get_the_same_verdict(case: Any) -> None:
    transfers = list(map(signed, case["transfers"]))
    expect(case, lambda data: Absence.decode(data).verify(SPEC, transfers))


@cases("balances")
def test_balance_proofs_get_the_same_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        balance, height = BalanceProof.decode(data).verify(SPEC, case["account"])
        return {"balance": str(balance), "height": height}

    expect(case, verify)


@cases("receipts")
def test_receipt_proofs_get_the_same_verdict(case: Any) -> None:
    def verify(data: bytes) -> object:
        return [
            {
                "position": as_json(receipt.position),
                "fee": str(receipt.fee),
                "opened": receipt.opened,
            }
            for receipt in ReceiptProof.decode(data).verify(SPEC)
        ]

    expect(case, verify)


@cases("forks")
def test_fork_proofs_get_the_same_verdict(case: Any) -> None:
    proof = ForkProof.decode(bytes.fromhex(case["encoding"]))
    expect(case, lambda _: proof.verify(SPEC))


@cases("tokens")
def test_a_token_names_the_origin_as_a_node_spells_it(case: Any) -> None:
    credential = Credential.parse(case["credential"]) if case["credential"] else None
    signer = Signer(SecretKey(bytes.fromhex(case["secret_key"])), credential)
    assert signer.token(SPEC, case["name"], case["expires_at"]) == case["encoding"]
