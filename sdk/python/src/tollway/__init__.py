"""A Tollway client that trusts only genesis. `docs/wire.md` specifies what it sends and checks."""

from .access import Credential, Signer
from .chain_spec import ChainSpec, Epoch, Rules, add_epochs
from .client import Account, Balance, Client, Opening
from .codes import Code
from .csv_file import read_csv
from .errors import MalformedError, NodeError, ProofError, RefusedError, TollwayError
from .folder import Folder
from .history import FeedPage, Posting, Statement, StatementLine
from .keys import Key, OutsideKey, SecretKey
from .order import Order
from .outcome import (
    Cancelled,
    Certified,
    Conflict,
    Declined,
    Duplicate,
    Expired,
    OrderOutcome,
    Outcome,
    Paid,
    Refused,
    Unknown,
)
from .proofs import Absence, BalanceProof, Certificate, ForkProof, Position, Receipt, ReceiptProof
from .tap import SignedTap, Tap
from .terms import Mandate, MandateReport, Terms
from .transfer import NewAccount, SignedTransfer, Transfer, fee_limit, with_key, with_reference

__all__ = [
    "Absence",
    "Account",
    "Balance",
    "BalanceProof",
    "Cancelled",
    "Certificate",
    "Certified",
    "Client",
    "Code",
    "Conflict",
    "Credential",
    "Declined",
    "Duplicate",
    "Epoch",
    "Expired",
    "FeedPage",
    "Folder",
    "ForkProof",
    "Key",
    "MalformedError",
    "ChainSpec",
    "Mandate",
    "MandateReport",
    "NewAccount",
    "NodeError",
    "Opening",
    "Order",
    "OrderOutcome",
    "Outcome",
    "OutsideKey",
    "Paid",
    "Position",
    "Posting",
    "ProofError",
    "Receipt",
    "ReceiptProof",
    "Refused",
    "RefusedError",
    "Rules",
    "SecretKey",
    "SignedTap",
    "SignedTransfer",
    "Signer",
    "Statement",
    "StatementLine",
    "Tap",
    "Terms",
    "TollwayError",
    "Transfer",
    "Unknown",
    "add_epochs",
    "fee_limit",
    "read_csv",
    "with_key",
    "with_reference",
]
