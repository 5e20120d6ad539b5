"""One node's HTTP API, with no retries and no failing over."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any

import httpx

from . import limits, stream
from .chain_spec import ChainSpec
from .codes import Code
from .errors import MalformedError, NodeError, RefusedError
from .transfer import SignedTransfer

#: What picking apart JSON of the wrong shape raises.
SHAPE_ERRORS = (ValueError, TypeError, KeyError, AttributeError, OverflowError, RecursionError)


class Node:
    def __init__(self, spec: ChainSpec, http: httpx.AsyncClient, url: str) -> None:
        self._spec = spec
        self._http = http
        self.url = url

    async def post(
        self,
        path: str,
        transfers: Sequence[SignedTransfer],
        wait: float,
        hear: Callable[[int, stream.Answer], None],
    ) -> None:
        """Calls `hear` with each row's verified answer as it comes."""
        request = self._http.build_request(
            "POST",
            f"{self.url}/v1/{path}",
            params={"wait_ms": round(wait * 1000)},
            headers={"content-type": "application/octet-stream"},
            content=stream.submission(self._spec, transfers),
        )
        answers = stream.AnswerReader(self._spec, transfers)
        async with self._exchange(request, wait) as response:
            async for chunk in response.aiter_raw():
                for row, answer in answers.feed(chunk):
                    hear(row, answer)

    async def get(self, path: str, query: Mapping[str, int | bool]) -> Any:
        request = self._http.build_request("GET", f"{self.url}/v1/{path}", params=query)
        async with self._exchange(request, 0) as response:
            return await _json(response)

    @asynccontextmanager
    async def _exchange(self, request: httpx.Request, wait: float) -> AsyncIterator[httpx.Response]:
        try:
            async with asyncio.timeout(wait + limits.ANSWER_GRACE):
                response = await self._http.send(request, stream=True)
                try:
                    if not response.is_success:
                        raise _refusal(await _json(response))
                    yield response
                finally:
                    await response.aclose()
        except (httpx.HTTPError, TimeoutError) as error:
            raise NodeError(f"{self.url}: {error!r}") from error


async def _json(response: httpx.Response) -> Any:
    body = bytearray()
    async for chunk in response.aiter_raw():
        body += chunk
        if len(body) > limits.JSON_BYTES_MAX:
            raise MalformedError("the answer is too long")
    try:
        return json.loads(body)
    except SHAPE_ERRORS as error:
        raise MalformedError(f"the answer, of status {response.status_code}, is no JSON") from error


def _refusal(problem: Any) -> Exception:
    try:
        return RefusedError(Code(problem["code"]), int(problem.get("retry_after_ms", 0)) / 1000)
    except SHAPE_ERRORS:
        return MalformedError("the refusal is not a problem document")
