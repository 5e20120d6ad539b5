"""Messages to and from the Rust client. `sdk/binding` lists the operations."""

import json
from collections.abc import Callable
from typing import Any, TypeVar

from . import _native
from .codes import Code
from .errors import MalformedError, NodeError, ProofError, RefusedError

T = TypeVar("T")

_ERRORS: dict[str, type[Exception]] = {
    "value": ValueError,
    "malformed": MalformedError,
    "proof": ProofError,
    "timeout": TimeoutError,
    "node": NodeError,
}

dumps = json.JSONEncoder(default=lambda data: memoryview(data).hex(), check_circular=False).encode


def call(operation: str, network: _native.Network | None = None, /, **arguments: object) -> Any:
    function = network.call if network else _native.call
    return json.loads(checked(function, dumps({operation: arguments})))


def checked(function: Callable[..., T], *arguments: object) -> T:
    """Calls a native function, and raises its failure as this package's error."""
    try:
        return function(*arguments)
    except ValueError as failure:
        raise error_of(json.loads(str(failure))) from None


def error_of(failure: Any) -> Exception:
    if failure["kind"] == "refused":
        retry_after = failure["retry_after_ms"] / 1000
        return RefusedError(Code(failure["code"]), retry_after, failure["message"])
    return _ERRORS[failure["kind"]](failure["message"])
