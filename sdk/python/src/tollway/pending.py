"""What the nodes' answers about one transfer add up to."""

from .chain_spec import ChainSpec
from .codes import Code
from .node import Node
from .outcome import Certified, Duplicate, Expired, Outcome, Refused, Unknown
from .stream import Absent, Answer, Refusal
from .transfer import SignedTransfer


class Pending:
    """One transfer, and what the nodes' answers about it add up to."""

    __slots__ = ("_absent_by", "_foreign_to", "_last_refusal", "outcome", "signed")

    def __init__(self, spec: ChainSpec, signed: SignedTransfer) -> None:
        self.signed = signed
        flaw = signed.transfer.flaw(spec.rules)
        self.outcome: Outcome | None = None
        # A network with a lower fee may have made the payment, so for that only an absence will do.
        if flaw and flaw != Code.FEE_LIMIT_TOO_LOW:
            self.outcome = Refused(flaw)
        self._last_refusal: Code | None = None
        #: Validators, not nodes, since one node can pass on another's word.
        self._absent_by: set[int] = set()
        #: Nodes that do not find it signed for this network by an account of it.
        self._foreign_to: set[Node] = set()

    def hear(self, node: Node, answer: Answer, nodes: int, is_look_up: bool) -> bool:
        """Whether the answer, from one of so many `nodes`, brings the outcome nearer."""
        # Until the expiry an unknown sender may be about to open, and a look-up does not say so.
        foreign = {Code.BAD_SIGNATURE, Code.UNKNOWN_ACCOUNT} if is_look_up else {Code.BAD_SIGNATURE}
        match answer:
            case Certified():
                self.outcome = answer
            case Duplicate():
                self.outcome = self.outcome or answer
            case Absent(int(validator)) if validator not in self._absent_by:
                self._absent_by.add(validator)
                if len(self._absent_by) > node.spec.faults:
                    self.outcome = self.outcome or Expired(self._last_refusal)
            case Refusal(code) if code in foreign and node not in self._foreign_to:
                self._last_refusal = code
                self._foreign_to.add(node)
                # That proves nothing, but there is nobody left to ask.
                if len(self._foreign_to) == nodes:
                    self.outcome = self.conclusion()
            case Refusal(Code.EXPIRY_TOO_NEAR):
                # Every retried transfer ends so. An earlier refusal says why it was not taken.
                self._last_refusal = self._last_refusal or Code.EXPIRY_TOO_NEAR
                return False
            case Refusal(code) if code != Code.EXPIRED:
                self._last_refusal = code
                return False
            case _:
                return False
        return True

    def conclusion(self) -> Outcome:
        return self.outcome or Unknown(self._last_refusal)
