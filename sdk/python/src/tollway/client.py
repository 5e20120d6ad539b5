"""The client: a network's genesis, and some nodes to reach it through."""

import asyncio
import math
import secrets
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Self

import httpx

from . import connections, limits
from .access import Signer
from .attestation import agreed_balance
from .certificate import Position
from .chain_spec import ChainSpec
from .codes import Code
from .delivery import Delivery
from .endpoints import Endpoints
from .epochs import add_epochs
from .errors import ProofError, RefusedError
from .freshness import NONCE_BYTES, FreshnessProof
from .header import Header
from .history import FeedPage, Statement
from .keys import SecretKey
from .node import Node
from .order import Order
from .outcome import Certified, Conflict, Duplicate, Expired, OrderOutcome, Outcome, Paid, Unknown
from .pending import Pending
from .reading import Reader
from .state import BalanceProof, Receipt, ReceiptProof
from .transfer import NewAccount, SignedTransfer, Transfer, fee_limit
from .uplink import Uplink


@dataclass(frozen=True, slots=True)
class Account:
    #: Verified against genesis, as is the height after which it held.
    balance: int
    height: int
    #: The most that one node says it would accept from the account now, fee limits included.
    spendable: int


class Client:
    """Use it in `async with`, and from one event loop. Every `timeout` is in seconds.

    Every outcome, balance and receipt is checked against genesis, whoever runs the nodes and
    however often one is listed.
    """

    def __init__(self, spec: ChainSpec, urls: Iterable[str], signer: Signer | None = None) -> None:
        """A private network needs `signer` for reads. Payments and their receipts need none."""
        distinct = dict.fromkeys(str(httpx.URL(url)).rstrip("/") for url in urls)
        if not distinct:
            raise ValueError("a client needs the address of at least one node")
        self.spec = spec
        self._signer = signer
        keep_alive = max(limits.KEEP_ALIVE_PER_NODE * len(distinct), limits.KEEP_ALIVE_MIN)
        self._http = connections.transport(
            # With a cap, requests stuck at a bad node would keep others from a good one.
            httpx.Limits(
                max_connections=None,
                max_keepalive_connections=max(limits.REQUESTS_UNDER_WAY_MAX, len(distinct) * 8),
                keepalive_expiry=min(keep_alive, limits.KEEP_ALIVE_MAX),
            ),
        )
        self._endpoints = Endpoints(
            [Node(spec, self._http, url, signer) for url in distinct], spec.rules
        )
        uplink, sharers = Uplink(), list[Delivery]()
        self._submissions = Delivery(self._endpoints, uplink, sharers, submits=True)
        self._look_ups = Delivery(self._endpoints, uplink, sharers, submits=False)
        reader = Reader(self._endpoints)
        self._read, self._within = reader.read, reader.within
        #: A block that is fresh for any read which began before the time beside it.
        self._latest: tuple[Header | None, float] = None, -math.inf
        self._asking_latest = asyncio.Lock()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._submissions.close()
        await self._look_ups.close()
        await self._http.aclose()

    async def pay(
        self,
        order_id: str,
        placed_at: int,
        sender: int,
        payee: int | NewAccount,
        amount: int,
        key: SecretKey,
        timeout: float = 60,
    ) -> OrderOutcome:
        """Pays the order unless it is paid already, and returns that one payment.

        Any number of programs may call this for one order, at once or days apart, whatever their
        clocks say. None has to save anything. `placed_at`, in milliseconds since 1970, must come
        from the order's own record: another time or sender makes another order.

        `Expired` says that the order is not paid and never will be. `Refused` is only about these
        terms. After `Unknown`, call again with the same order, and place no other in its stead.
        """
        order = Order(order_id, placed_at, sender, payee, amount)
        deadline, last_refusal = time.monotonic() + timeout, None
        for attempt in order.attempts(self.spec):
            signed, outcome = await self._attempt(attempt, key, deadline)
            match outcome:
                case Expired(refusal):
                    # Only this outcome makes it safe to sign the next attempt.
                    last_refusal = refusal or last_refusal
                case Certified(position, certificate):
                    return Paid(signed, position, certificate)
                case Duplicate(holder, position, certificate):
                    verdict = Paid if order.is_paid_by(holder.transfer) else Conflict
                    return verdict(holder, position, certificate)
                case Unknown(refusal):
                    return Unknown(refusal or last_refusal)
                case _:
                    return outcome
        return Expired(last_refusal)

    async def _attempt(
        self, transfer: Transfer, key: SecretKey, deadline: float
    ) -> tuple[SignedTransfer, Outcome]:
        """If the fee limit turns out to be out of date, it signs another version of the attempt.

        That is safe, because the two share an id and an expiry.
        """
        while True:
            limit = fee_limit(self.spec, transfer.payee, transfer.amount)
            signed = replace(transfer, fee_limit=limit).sign(self.spec, key)
            delivery = asyncio.create_task(self.deliver([signed], deadline - time.monotonic()))
            try:
                while fee_limit(self.spec, transfer.payee, transfer.amount) == limit:
                    done, _ = await asyncio.wait([delivery], timeout=self._endpoints.interval)
                    if done:
                        return signed, delivery.result()[0]
            finally:
                delivery.cancel()
                await asyncio.wait([delivery])

    async def learn_epochs(self, timeout: float = 30) -> None:
        """Learns the changes that the network has made, from the first node to answer.

        Any other answer brings them too. Call this before the first `Transfer.new`, which would
        otherwise go by the fees of genesis.
        """
        check = partial(add_epochs, self.spec, most=limits.EPOCHS_MAX)
        async with self._within(timeout):
            while True:
                known = len(self.spec.epochs)
                await self._read("epochs", {"from": known}, check, timeout, Code.NOT_FOUND)
                if len(self.spec.epochs) < known + limits.EPOCHS_MAX:
                    return

    async def deliver(
        self, transfers: Sequence[SignedTransfer], timeout: float = 60
    ) -> list[Outcome]:
        """Gets each transfer ordered if it can be, and returns their outcomes in the same order.

        Delivering the same signed bytes again is safe, at any time. Calls share requests.
        """
        return await self._run(self._submissions, transfers, timeout)

    async def resolve(
        self, transfers: Sequence[SignedTransfer], timeout: float = 60
    ) -> list[Outcome]:
        """Finds out what became of each transfer, and submits none.

        One that is in no block has no certain outcome until it expires, and this waits for that.
        """
        return await self._run(self._look_ups, transfers, timeout)

    async def balance(self, account: int, min_height: int = 0, timeout: float = 30) -> Account:
        """A settled balance, at most k blocks behind any certificate held when the call began.

        Give a certificate's height as `min_height` to wait for a balance that takes that transfer
        in. Raises `RefusedError` if such a state is proved to lack the account, and `TimeoutError`
        if no fresh answer is proved in time.

        A proof holds other accounts' balances, so a signer without the scope `ledger` gets none.
        Its balance is one that f + 1 validators have signed, and so many must be listed.
        """

        def check(answer: Any) -> Account:
            proof = BalanceProof.decode(bytes.fromhex(answer["proof"]))
            balance, height = proof.verify(self.spec, account)
            if height < min_height:
                raise ProofError("the balance is older than was asked for")
            return Account(balance, height, int(answer["spendable"]))

        async with self._within(timeout):
            while not 0 <= account < (state := (await self.latest_block(timeout)).carried).accounts:
                if state.height >= min_height:
                    raise RefusedError(Code.UNKNOWN_ACCOUNT)
                await asyncio.sleep(self._endpoints.interval)
            min_height = max(min_height, state.height)
            if self._signer and not self._signer.may_see_proofs:
                agreed = agreed_balance(self.spec, self._endpoints, account, min_height)
                return Account(*await agreed)
            path, query = f"accounts/{account}", {"proof": True, "min_height": min_height}
            return await self._read(path, query, check, timeout, is_short=True)

    async def latest_block(self, timeout: float = 30) -> Header:
        """A committed block no lower than any certificate that existed when the call began.

        That rests on the signed word of a quorum. Concurrent calls share a request.
        """
        began_at = time.monotonic()
        async with self._within(timeout), self._asking_latest:
            header, asked_at = self._latest
            if header is None or asked_at <= began_at:
                asked_at, nonce = time.monotonic(), secrets.token_bytes(NONCE_BYTES)

                def check(answer: Any) -> Header:
                    proof = FreshnessProof.decode(bytes.fromhex(answer["proof"]))
                    return proof.verify(self.spec, nonce)

                query = {"nonce": nonce.hex()}
                header = await self._read("freshness", query, check, timeout, is_short=True)
                self._latest = header, asked_at
            return header

    async def receipt(self, signed: SignedTransfer, timeout: float = 30) -> Receipt:
        """Waits until an ordered transfer is settled, and returns its verified receipt."""

        def check(answer: Any) -> Receipt:
            if answer["status"] != "settled":
                raise RefusedError(Code.NOT_READY)
            proof = ReceiptProof.decode(bytes.fromhex(answer["receipt_proof"]))
            return proof.verify(self.spec)[proof.certificate.transfers.index(signed)]

        transfer = signed.transfer
        path = f"transfers/{transfer.sender}/{transfer.id.hex()}"
        query = {"expires_at": transfer.expires_at}
        shown = {"tollway-transfer": signed.encode().hex()}
        return await self._read(path, query, check, timeout, is_short=True, headers=shown)

    async def feed(
        self, cursor: Position, limit: int | None = None, timeout: float = 30
    ) -> FeedPage:
        """The page at `cursor`, which is `Position(0, 0)` at first and then each page's `next`.

        Its block is verified, and no position is left out. What is at each is one node's word.
        Waits for a block that is yet to come, and raises `RefusedError` if no node keeps it.
        A page that takes seconds to arrive is asked of other nodes too, and the copies share the
        link. So on a slow one give a smaller `limit`, or a longer `timeout`.
        """
        check = partial(FeedPage.checked, self.spec, cursor)
        return await self._read("feed", _paging(cursor, limit), check, timeout, Code.PRUNED)

    async def statement(
        self,
        account: int,
        start: Position | None = None,
        newest_first: bool = False,
        limit: int | None = None,
        timeout: float = 30,
        until_height: int | None = None,
    ) -> Statement:
        """A page of an account's statement, on the word of a follower, which may trail the chain.

        It ends with block `until_height` at the latest. Waits while followers lack blocks that the
        page needs, and raises `RefusedError` if no node keeps statements of them.
        """
        path = f"accounts/{account}/statement"
        query = _paging(start, limit) | {"newest_first": newest_first}
        if until_height is not None:
            query["until_height"] = until_height
        return await self._read(path, query, Statement.parse, timeout, Code.NOT_FOUND)

    async def _run(
        self, delivery: Delivery, transfers: Sequence[SignedTransfer], timeout: float
    ) -> list[Outcome]:
        pending = [Pending(self.spec, signed) for signed in transfers]
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await delivery.run(pending)
        return [each.conclusion() for each in pending]


def _paging(start: Position | None, limit: int | None) -> dict[str, int]:
    query = {"height": start.height, "index": start.index_in_block} if start else {}
    return query if limit is None else query | {"limit": limit}
