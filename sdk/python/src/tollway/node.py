"""One node's HTTP API, with no retries and no failing over."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import anyio
import httpx

from . import limits, stream
from .access import Signer
from .chain_spec import ChainSpec
from .codes import Code
from .epochs import add_epochs
from .errors import MalformedError, NodeError, RefusedError, TollwayError
from .transfer import SignedTransfer

T = TypeVar("T")

#: What picking apart JSON of the wrong shape raises.
SHAPE_ERRORS = (ValueError, TypeError, KeyError, AttributeError, OverflowError, RecursionError)


class Node:
    def __init__(
        self,
        spec: ChainSpec,
        http: httpx.AsyncBaseTransport,
        url: str,
        signer: Signer | None = None,
    ) -> None:
        self.spec = spec
        self._http = http
        self.url = url
        self._signer = signer
        self._closes_next = False
        self._learning = asyncio.Lock()

    def change_connection(self) -> None:
        """Has the next request close its connection once it is answered. No other is disturbed."""
        self._closes_next = True

    async def post(
        self,
        path: str,
        transfers: Sequence[SignedTransfer],
        wait: float,
        hear: Callable[[int, stream.Answer], None],
        on_verdict: Callable[[], None] = lambda: None,
    ) -> None:
        """Calls `hear` with each row's verified answer as it comes.

        Calls `on_verdict` once the node has said which rows it refuses.
        """
        request = httpx.Request(
            "POST",
            f"{self.url}/v1/{path}",
            params={"wait_ms": round(wait * 1000)},
            headers={"content-type": "application/octet-stream"},
            content=stream.submission(self.spec, transfers),
        )
        answers = stream.AnswerReader(self.spec, transfers)

        async def listen(response: httpx.Response, _: anyio.CancelScope) -> None:
            async for chunk in response.aiter_raw():
                for row, answer in answers.feed(chunk):
                    hear(row, answer)
                if answers.events:
                    on_verdict()

        await self._exchange(request, wait, listen)

    async def get(
        self,
        path: str,
        query: Mapping[str, int | str],
        on_head: Callable[[], None] = lambda: None,
        headers: Mapping[str, str] | None = None,
    ) -> Any:
        """The caller must bound the time, since a page gets more for as long as it is arriving."""

        async def read(response: httpx.Response, scope: anyio.CancelScope) -> Any:
            def allow_more_time() -> None:
                scope.deadline = anyio.current_time() + limits.ANSWER_GRACE

            on_head()
            return await _json(response, allow_more_time)

        request = httpx.Request("GET", f"{self.url}/v1/{path}", params=query, headers=headers)
        return await self._exchange(request, 0, read)

    async def learn_epochs(self) -> None:
        """Adds the epochs that this node knows to the spec. It may withhold the newest."""
        while True:
            known = len(self.spec.epochs)
            add_epochs(self.spec, await self.get("epochs", {"from": known}), limits.EPOCHS_MAX)
            if len(self.spec.epochs) < known + limits.EPOCHS_MAX:
                return

    async def _follow_epochs(self, headers: httpx.Headers) -> None:
        """A false announcement holds up only the liar's own answers."""

        def is_news() -> bool:
            begun = self.spec.epoch_at(self.spec.proved_height).number
            newest = int(headers.get("tollway-newest-epoch", 0))
            return newest >= len(self.spec.epochs) or int(headers["tollway-epoch"]) > begun

        # If it fails, the next answer announces the change again.
        with suppress(TollwayError, TimeoutError, ValueError):
            if "tollway-epoch" in headers and is_news():
                async with self._learning:
                    if is_news():
                        await self.learn_epochs()

    async def _exchange(
        self,
        request: httpx.Request,
        wait: float,
        use: Callable[[httpx.Response, anyio.CancelScope], Awaitable[T]],
    ) -> T:
        # The transport shields the closing of a socket only from anyio's cancellation. So it runs
        # in a task that asyncio's never reaches.
        scope = anyio.CancelScope(deadline=anyio.current_time() + wait + limits.ANSWER_GRACE)
        if self._closes_next:
            request.headers["connection"], self._closes_next = "close", False
        if self._signer:
            request.headers["authorization"] = f"Bearer {self._signer.token(self.spec, self.url)}"
        request.extensions["timeout"] = {"connect": limits.CONNECT_TIMEOUT}

        async def exchange() -> T:
            with scope:
                response = await self._http.handle_async_request(request)
                try:
                    if not request.url.path.endswith("/epochs"):
                        await self._follow_epochs(response.headers)
                    if not response.is_success:
                        raise _refusal(await _json(response))
                    return await use(response, scope)
                finally:
                    with anyio.CancelScope(shield=True):
                        await response.stream.aclose()  # type: ignore[union-attr]
            raise TimeoutError

        task = asyncio.create_task(exchange())
        try:
            return await asyncio.shield(task)
        except (httpx.HTTPError, OSError) as error:
            raise NodeError(f"{self.url}: {error!r}") from error
        finally:
            scope.cancel()
            await asyncio.shield(asyncio.gather(task, return_exceptions=True))


async def _json(response: httpx.Response, on_chunk: Callable[[], None] = lambda: None) -> Any:
    body = bytearray()
    async for chunk in response.aiter_raw():
        on_chunk()
        body += chunk
        if len(body) > limits.JSON_BYTES_MAX:
            raise MalformedError("the answer is too long")
    try:
        return json.loads(body)
    except SHAPE_ERRORS as error:
        raise MalformedError(f"the answer, of status {response.status_code}, is no JSON") from error


def _refusal(problem: Any) -> Exception:
    try:
        code, retry_after = Code(problem["code"]), int(problem.get("retry_after_ms", 0)) / 1000
        return RefusedError(
            code, retry_after, str(problem.get("detail", "")) if code.denies_access else ""
        )
    except SHAPE_ERRORS:
        return MalformedError("the refusal is not a problem document")
