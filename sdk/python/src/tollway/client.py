"""The client: a network's genesis, and some nodes to reach it through."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, Self

from ._bulk import in_parts
from ._engine import call
from ._session import OnPart, Sessions
from .access import Signer
from .chain_spec import ChainSpec
from .errors import TollwayError
from .header import Header
from .history import FeedPage, Statement
from .keys import Key
from .order import Order
from .outcome import Declined, OrderOutcome, Outcome, read_updates
from .proofs import Position, Receipt
from .terms import Mandate, MandateReport
from .transfer import Payee, SignedTransfer

_ENTERING_TIMEOUT = 2


@dataclass(frozen=True, slots=True)
class Account:
    #: Verified against genesis, as is the height after which it held.
    balance: int
    height: int
    #: The most that one node says it would accept from the account now, fee limits included.
    spendable: int
    #: That node's word of its holds, controller and freeze, as `docs/use/api.md` has it.
    profile: Any = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class Balance:
    balance: int
    height: int


@dataclass(frozen=True, slots=True)
class Opening:
    outcome: OrderOutcome
    #: Its verified number. If it is paid for and has none, time ran out: make the same call again.
    account: int | None


class Client:
    """Use it in `async with`. Every `timeout` is in seconds.

    Every outcome, balance and receipt is checked against genesis, whoever runs the nodes and
    however often one is listed. Threads and forked processes may share a client. Each event loop
    then has connections of its own, which close when its last `async with` ends.
    """

    def __init__(self, spec: ChainSpec, urls: Iterable[str], signer: Signer | None = None) -> None:
        """A private network needs `signer` for reads. Payments and their receipts need none."""
        self.spec = spec
        self._options = {"urls": list(urls), "signer": signer and signer._with_secret()}
        call("check_client", spec.native, **self._options)
        self._sessions = Sessions(spec.native, self._options)

    async def __aenter__(self) -> Self:
        """Learns the fees for `Transfer.new`, if the nodes answer soon."""
        self._sessions.enter()
        try:
            # Orders and reads learn what they need, and each call reports its own failure.
            with suppress(TollwayError, TimeoutError):
                await self.learn_epochs(_ENTERING_TIMEOUT)
        except BaseException:
            self._sessions.leave()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        self._sessions.leave()

    async def pay(
        self,
        order_id: str,
        placed_at: int,
        sender: int,
        payee: Payee,
        amount: int,
        key: Key,
        timeout: float = 60,
        on_decline: Callable[[Declined], object] | None = None,
        or_cancel: bool | Key = False,
    ) -> OrderOutcome:
        """Pays the order unless it is paid already, and returns that one payment.

        Any number of programs may call this for one order, at once or days apart, whatever their
        clocks say. None has to save anything. `placed_at`, in milliseconds since 1970, must come
        from the order's own record: another time or sender makes another order.

        `Expired` says that the order is not paid and never will be. `Refused` is only about these
        terms. After `Unknown`, call again with the same order, and place no other in its stead.
        `on_decline` is called once two nodes turn it away. With `or_cancel` it is cancelled once
        f + 1 do: by its signer, or given the payee's key, at the payee's expense.
        """
        order = Order(order_id, placed_at, sender, payee, amount)
        request = {
            "pay": {"orders": [(order.to_json(), key._field)], "or_cancel": _canceller(or_cancel)}
        }
        outcomes: list[OrderOutcome] = await self._outcomes(request, 1, timeout, on_decline)
        return outcomes[0]

    async def pay_within(
        self, order: Order, key: Key, deadline: float, or_cancel: bool | Key = False
    ) -> Declined | OrderOutcome:
        """As `pay`, for a gate: it returns within `deadline` seconds, whatever the nodes do.

        It returns `Declined` as soon as two nodes have turned the order away. With `or_cancel` it
        first tries for the rest of the time to make that final, and waits for no recent top-up.

        After `Declined` or `Unknown` the order may yet be paid. Finish it later, with `pay` if the
        rider was let through and with `cancel` if not.
        """
        fields = {"order": order.to_json(), "key": key._field, "or_cancel": _canceller(or_cancel)}
        updates = await self._ask("pay_within", deadline, **fields)
        answer: Declined | OrderOutcome = next(read_updates(updates))[1]
        return answer

    def pay_each(
        self,
        orders: Iterable[tuple[Order, Key]],
        timeout: float = 60,
        or_cancel: bool | Key = False,
    ) -> AsyncGenerator[tuple[int, Declined | OrderOutcome], None]:
        """As `pay`, for any number of orders, each with its signer's key.

        Yields each decline and outcome as it happens, with its order's index. It takes `orders`
        only as fast as they are paid, so a generator of any length needs little memory.
        """

        def start(rows: list[object], seconds: float, hear: OnPart) -> asyncio.Future[Any]:
            pay = {"orders": rows, "or_cancel": _canceller(or_cancel), "detail": "rows"}
            return self._start({"pay": pay}, seconds, hear)

        return in_parts(((order._row(), key._field) for order, key in orders), timeout, start)

    async def cancel(
        self, order: Order, key: Key, timeout: float = 60, payee_key: Key | None = None
    ) -> OrderOutcome:
        """Ends the order, unless it is paid or has expired already.

        Its signer pays the fee, or with `payee_key` its payee does.
        """
        by = _canceller(payee_key or True)
        updates = await self._ask("cancel", timeout, order=order.to_json(), key=key._field, by=by)
        outcome: OrderOutcome = next(read_updates(updates))[1]
        return outcome

    async def open_accounts(
        self,
        batch_id: str,
        placed_at: int,
        sponsor: int,
        accounts: Iterable[tuple[bytes, int]],
        key: Key,
        timeout: float = 120,
        controller: int | None = None,
        mandate: Mandate | None = None,
    ) -> list[Opening]:
        """Opens an account for each public key, with the amount beside it.

        Each is an order, so the same call can be made again, and opens none twice. The
        `controller`, such as the cards' issuer, may freeze each account and replace its key. Each
        begins with the `mandate`.
        """
        rows = [(owner.hex(), str(amount)) for owner, amount in accounts]
        batch = {"batch_id": batch_id, "placed_at": placed_at, "sponsor": sponsor}
        batch |= {"controller": controller, "mandate": mandate and mandate.to_json()}
        updates, numbers = await self._ask(
            "open_accounts", timeout, **batch, key=key._field, accounts=rows
        )
        return [Opening(outcome, numbers[index]) for index, outcome in read_updates(updates)]

    async def learn_epochs(self, timeout: float = 30) -> None:
        """Learns the changes that the network has made, with a proof that none is left out.

        `async with` tries that briefly, and any other answer brings them too. Call this to be sure
        that `Transfer.new` goes by the fees in force.
        """
        await self._ask("learn_epochs", timeout)

    async def deliver(
        self, transfers: Sequence[SignedTransfer], timeout: float = 120, sole_signer: bool = False
    ) -> list[Outcome]:
        """Gets each transfer ordered if it can be, and returns their outcomes in the same order.

        Delivering the same signed bytes again is safe, at any time. Calls share requests.

        `Expired` comes a longest lifetime after the expiry, once no other signer can take the id.
        It comes at the expiry for what `Order.attempts` has listed with this client's spec. Give
        `sole_signer` for attempts that another program listed, or ids that nobody else signs.
        """
        rows = _rows(transfers)
        request = {"deliver": {"transfers": rows, "sole_signer": sole_signer}}
        return await self._outcomes(request, len(rows), timeout, None)

    def deliver_each(
        self, transfers: Iterable[SignedTransfer], timeout: float = 120, sole_signer: bool = False
    ) -> AsyncGenerator[tuple[int, Declined | Outcome], None]:
        """As `deliver`, but yields each decline and outcome as it happens, with its index."""
        request = {"deliver": {"transfers": _rows(transfers), "sole_signer": sole_signer}}
        return self._updates(request, timeout)

    async def resolve(
        self, transfers: Sequence[SignedTransfer], timeout: float = 120, sole_signer: bool = False
    ) -> list[Outcome]:
        """Finds out what became of each transfer, and submits none.

        For one that is in no block it waits until `deliver` would say `Expired`.
        """
        rows = _rows(transfers)
        updates = await self._ask("resolve", timeout, transfers=rows, sole_signer=sole_signer)
        return [outcome for _, outcome in read_updates(updates)]

    async def prove_unpaid(
        self, signed: SignedTransfer, public_key: bytes, timeout: float = 120
    ) -> bool:
        """Settles one that ends as `Unknown` because its key is wrong or its sender does not exist.

        True if it has expired and is in no block. `public_key` signed it, and shows that the bytes
        are whole and of this network. If the sender exists this reads blocks, which on a private
        network takes the scope `ledger`.
        """
        row, signer = signed.to_json(), public_key.hex()
        return bool(await self._ask("prove_unpaid", timeout, transfer=row, signer=signer))

    async def balance(self, account: int, min_height: int = 0, timeout: float = 30) -> Account:
        """A settled balance, at most k blocks behind any certificate held when the call began.

        Give a certificate's height as `min_height` to wait for a balance that takes that transfer
        in. Raises `RefusedError` if such a state is proved to lack the account, and `TimeoutError`
        if no fresh answer is proved in time.

        A proof holds other accounts' balances, so a signer without the scope `ledger` gets none.
        Its balance is one that f + 1 validators have signed, and so many must be listed.
        """
        found = await self._ask("balance", timeout, account=account, min_height=min_height)
        balance, spendable = int(found["balance"]), int(found["spendable"])
        return Account(balance, found["height"], spendable, found.get("profile"))

    async def balances(
        self, accounts: Iterable[int], min_height: int = 0, timeout: float = 60
    ) -> list[Balance | None]:
        """As `balance`, for many. An account that is proved not to exist has `None`."""
        found = await self._ask("balances", timeout, accounts=list(accounts), min_height=min_height)
        return [each and Balance(int(each["balance"]), each["height"]) for each in found]

    async def mandate(self, payer: int, payee: int, timeout: float = 30) -> MandateReport | None:
        """What the payer lets the payee draw, if anything. On a private network either may ask."""
        report = await self._ask("mandate", timeout, payer=payer, payee=payee)
        return report["mandate"] and MandateReport.from_json(report)

    async def latest_block(self, timeout: float = 30) -> Header:
        """A committed block no lower than any certificate that existed when the call began.

        That rests on the signed word of a quorum. Concurrent calls share a request.
        """
        return Header.from_json(await self._ask("latest_block", timeout))

    async def receipt(self, signed: SignedTransfer, timeout: float = 30) -> Receipt:
        """Waits until an ordered transfer is settled, and returns its verified receipt."""
        return Receipt.from_json(await self._ask("receipt", timeout, transfer=signed.to_json()))

    async def receipts(
        self, transfers: Iterable[SignedTransfer], timeout: float = 60
    ) -> list[Receipt | None]:
        """As `receipt`, for many. A transfer that is certain not to be in the ledger has `None`."""
        found = await self._ask("receipts", timeout, transfers=_rows(transfers))
        return [each and Receipt.from_json(each) for each in found]

    async def entries(
        self,
        cursor: Position,
        account: int | None = None,
        limit: int | None = None,
        timeout: float = 30,
    ) -> FeedPage:
        """The page at `cursor`, which is `Position(0, 0)` at first and then each page's `next`.

        Its blocks are verified, and no position is left out, unless it is only for what `account`
        sent or was paid. What is at each position is one node's word. Waits for a block that is
        yet to come, and raises `RefusedError` if no node keeps it. On a slow link pages are
        shorter than `limit`.
        """
        query = {"cursor": _cursor(cursor), "account": account, "limit": limit}
        return FeedPage.from_json(await self._ask("entries", timeout, **query))

    async def follow(
        self, cursor: Position, account: int | None = None, timeout: float = 30
    ) -> AsyncGenerator[FeedPage, None]:
        """Every page of `entries` from `cursor` on, for ever. `timeout` is for each."""

        def ask(cursor: object) -> asyncio.Future[Any]:
            return self._ask("entries", timeout, cursor=cursor, account=account)

        # The next page is fetched while the caller works on this one.
        coming = ask(_cursor(cursor))
        try:
            while True:
                page = await coming
                coming = ask(page["next"])
                yield FeedPage.from_json(page)
        finally:
            coming.cancel()

    async def feed(
        self, cursor: Position, limit: int | None = None, timeout: float = 30
    ) -> FeedPage:
        """As `entries`, but from one block."""
        page = await self._ask("feed", timeout, cursor=_cursor(cursor), limit=limit)
        return FeedPage.from_json(page)

    async def statement(
        self,
        account: int,
        start: Position | None = None,
        newest_first: bool = False,
        limit: int | None = None,
        timeout: float = 30,
        until_height: int | None = None,
        reference: bytes | None = None,
    ) -> Statement:
        """A page of an account's statement, on your follower's word, which may trail the chain.

        Read it through a client that lists only that follower. Any other raises `NodeError` if
        nodes differ, or if one that may be your follower is down and under f + 1 give the page.
        It ends with block `until_height` at the latest. Waits while followers lack blocks that the
        page needs, and raises `RefusedError` if no node keeps statements of them. With a
        `reference` it has only such lines, and may be empty though it has a `next`.
        """
        query: dict[str, object] = {"newest_first": newest_first, "limit": limit}
        query["until_height"] = until_height
        query["reference"] = None if reference is None else reference.hex()
        query |= _cursor(start) if start else {}
        page = await self._ask("statement", timeout, account=account, query=query)
        return Statement.from_json(page)

    async def _outcomes(
        self,
        request: object,
        count: int,
        timeout: float,
        on_decline: Callable[[Declined], object] | None,
    ) -> list[Any]:
        outcomes = [None] * count

        def hear(part: Any) -> None:
            for index, update in read_updates(part):
                if not isinstance(update, Declined):
                    outcomes[index] = update
                elif on_decline:
                    on_decline(update)

        await self._start(request, timeout, hear)
        return outcomes

    async def _updates(self, request: object, timeout: float) -> AsyncGenerator[Any, None]:
        parts = asyncio.Queue[Any]()
        ended = self._start(request, timeout, parts.put_nowait)
        ended.add_done_callback(parts.put_nowait)
        try:
            while (part := await parts.get()) is not ended:
                for update in read_updates(part):
                    yield update
            ended.result()
        finally:
            ended.cancel()

    def _ask(self, operation: str, timeout: float, /, **arguments: object) -> asyncio.Future[Any]:
        return self._start({operation: arguments}, timeout, None)

    def _start(self, request: object, timeout: float, hear: OnPart | None) -> asyncio.Future[Any]:
        return self._sessions.current().start(request, timeout, hear)


def _rows(transfers: Iterable[SignedTransfer]) -> list[object]:
    return [signed.to_json() for signed in transfers]


def _cursor(position: Position) -> dict[str, int]:
    height, index = position
    return {"height": height, "index": index}


def _canceller(who: bool | Key) -> object:
    if isinstance(who, Key):
        return {"payee_key": who._field}
    return {"payee_key": None} if who else None
