"""A Tollway client that trusts only genesis. `docs/wire.md` specifies what it sends and checks."""

from .access import Credential, Signer
from .certificate import Absence, Certificate, Position
from .chain_spec import ChainSpec, Epoch, Rules
from .client import Account, Client
from .codes import Code
from .epochs import add_epochs
from .errors import MalformedError, NodeError, ProofError, RefusedError, TollwayError
from .folder import Folder
from .history import FeedPage, Statement, StatementLine
from .keys import SecretKey
from .lane import ForkProof
from .order import Order
from .outcome import (
    Certified,
    Conflict,
    Duplicate,
    Expired,
    OrderOutcome,
    Outcome,
    Paid,
    Refused,
    Unknown,
)
from .state import BalanceProof, Receipt, ReceiptProof
from .transfer import NewAccount, SignedTransfer, Transfer, fee_limit

__all__ = [
    "Absence",
    "Account",
    "BalanceProof",
    "Certificate",
    "Certified",
    "Client",
    "Code",
    "Conflict",
    "Credential",
    "Duplicate",
    "Epoch",
    "Expired",
    "FeedPage",
    "Folder",
    "ForkProof",
    "MalformedError",
    "ChainSpec",
    "NewAccount",
    "NodeError",
    "Order",
    "OrderOutcome",
    "Outcome",
    "Paid",
    "Position",
    "ProofError",
    "Receipt",
    "ReceiptProof",
    "Refused",
    "RefusedError",
    "Rules",
    "SecretKey",
    "SignedTransfer",
    "Signer",
    "Statement",
    "StatementLine",
    "TollwayError",
    "Transfer",
    "Unknown",
    "add_epochs",
    "fee_limit",
]
