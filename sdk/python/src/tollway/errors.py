"""Everything that this package raises over what a node or a file says."""

from .codes import Code


class TollwayError(Exception):
    pass


class MalformedError(TollwayError):
    """Bytes or JSON that are not what they were taken for."""


class ProofError(TollwayError):
    """A proof that does not hold against genesis."""


class NodeError(TollwayError):
    """A node could not be reached, or broke off."""


class RefusedError(TollwayError):
    """A node refused a whole request."""

    def __init__(self, code: Code, retry_after: float = 0.0, detail: str = "") -> None:
        super().__init__(f"{code}: {detail}" if detail else code)
        self.code = code
        self.retry_after = retry_after
