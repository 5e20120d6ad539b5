"""The SDK agrees, byte for byte and verdict for verdict, with `docs/vectors.json`."""

import itertools
import json
import random
import sys
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any

import pytest
from program import ROOT

from tollway import (
    Absence,
    BalanceProof,
    Certificate,
    Certified,
    ChainSpec,
    Code,
    Credential,
    Duplicate,
    ForkProof,
    MalformedError,
    Order,
    Position,
    ProofError,
    ReceiptProof,
    SecretKey,
    SignedTransfer,
    Signer,
    TollwayError,
    limits,
    votes,
)
from tollway.attestation import Attestation
from tollway.freshness import FreshnessProof
from tollway.header import Header
from tollway.keys import is_signed
from tollway.lane import LaneTip, SignedBatchHeader
from tollway.merkle import root_from
from tollway.stream import Absent, AnswerReader, Refusal, submission
from tollway.wire import sha256, u32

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


def test_threads_may_share_a_spec(monkeypatch: pytest.MonkeyPatch) -> None:
    """A second thread proves a block between any two steps of the first, with the memory full."""
    spec, blocks = ChainSpec(VECTORS["genesis"]), map(u32, itertools.count())
    monkeypatch.setattr(votes, "finalized", lambda finalization, *_: finalization)

    def prove() -> None:
        block = next(blocks)
        spec.check_finalized(block, block)

    def interrupt(frame: FrameType, *_: object) -> Any:
        frame.f_trace_opcodes = True
        prove()
        return interrupt

    for _ in range(limits.REMEMBERED_BLOCKS):
        prove()
    tracer = sys.gettrace()
    sys.settrace(interrupt)
    try:
        prove()
    finally:
        sys.settrace(tracer)
    remembered = [spec.known_finalization(u32(block)) for block in range(10_000)]
    assert sum(map(bool, remembered)) in range(1, limits.REMEMBERED_BLOCKS + 1)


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
    assert submission(SPEC, transfers).hex() == VECTORS["submission"]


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


@cases("signatures")
def test_signatures_that_only_a_liar_would_make_get_the_same_verdict(case: Any) -> None:
    key, signature = bytes.fromhex(case["public_key"]), bytes.fromhex(case["encoding"])
    namespace, message = case["namespace"].encode(), case["message"].encode()
    assert is_signed(key, namespace, message, signature) == bool(case["result"])


@cases("freshness")
def test_freshness_proofs_get_the_same_verdict(case: Any) -> None:
    nonce = bytes.fromhex(case["nonce"])
    expect(case, lambda data: FreshnessProof.decode(data).verify(SPEC, nonce).height)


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


def test_a_header_commits_to_the_last_batch_of_each_lane() -> None:
    lanes, tips = VECTORS["lanes"], []
    for lane, text in enumerate(lanes["last_batches"]):
        if text is None:
            tips.append(LaneTip(0, bytes(32)))
        else:
            batch = SignedBatchHeader.decode(bytes.fromhex(text))
            assert batch.verify(SPEC) == lane
            tips.append(batch.header.tip())
    assert [tip.encode().hex() for tip in tips] == lanes["tips"]
    header = Header.decode(bytes.fromhex(lanes["header"]))
    leaves = list(enumerate(sha256(tip.encode()) for tip in tips))
    assert root_from(header.lanes, leaves, []) == header.lanes_root


@cases("forks")
def test_fork_proofs_get_the_same_verdict(case: Any) -> None:
    proof = ForkProof.decode(bytes.fromhex(case["encoding"]))
    expect(case, lambda _: proof.verify(SPEC))


def test_a_stream_reads_the_same_however_it_is_cut() -> None:
    reader = AnswerReader(SPEC, list(map(signed, VECTORS["stream"]["transfers"])))
    body = bytes.fromhex(VECTORS["stream"]["body"])
    answers = [answer for byte in body for answer in reader.feed(bytes([byte]))]
    row, duplicate = answers.pop()
    assert isinstance(duplicate, Duplicate) and (row, duplicate.position) == (5, (1, 2))
    assert [(row, it.position if isinstance(it, Certified) else it) for row, it in answers] == [
        (0, Refusal(Code.OVERLOADED, 0.75)),
        (2, (1, 1)),
        (1, (1, 3)),
        (3, Absent(4)),
        (4, Absent(None)),
    ]


def test_a_damaged_stream_never_certifies_another_position() -> None:
    transfers = list(map(signed, VECTORS["stream"]["transfers"]))
    body, chance = bytes.fromhex(VECTORS["stream"]["body"]), random.Random(0)
    for index in range(len(body)):
        damaged = bytearray(body)
        damaged[index] ^= chance.randrange(1, 256)
        with suppress(TollwayError):
            for row, answer in AnswerReader(SPEC, transfers).feed(bytes(damaged)):
                if isinstance(answer, Certified):
                    assert (row, answer.position) in [(2, (1, 1)), (1, (1, 3))]
                elif isinstance(answer, Duplicate):
                    assert (row, answer.position) == (5, (1, 2))


@cases("tokens")
def test_a_token_names_the_origin_as_a_node_spells_it(case: Any) -> None:
    credential = Credential.parse(case["credential"]) if case["credential"] else None
    signer = Signer(SecretKey(bytes.fromhex(case["secret_key"])), credential)
    assert signer.token(SPEC, case["name"], case["expires_at"]) == case["encoding"]


@cases("attestations")
def test_an_attestation_holds_only_for_its_account_and_its_signer(case: Any) -> None:
    attestation = Attestation.decode(bytes.fromhex(case["encoding"]))
    if case["result"] is None:
        with pytest.raises(ProofError):
            attestation.verify(SPEC, 7)
    else:
        attestation.verify(SPEC, 7)
        assert [[at, str(held)] for at, held in attestation.balances] == case["result"]
