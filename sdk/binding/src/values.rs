//! The values that requests hold, and the operations that need no network.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tollway_client::Signer;
use tollway_csv::Ids;
use tollway_protocol::{
    Absence, AccountId, Amount, BalanceProof, Certificate, ForkProof, Header, Malformed, Mandate,
    Order, Payee, PublicKey, ReceiptProof, Reference, Rules, SecretKey, Signature, SignedTap,
    SignedTransfer, Terms, Timestamp, Transfer, TransferId, Version,
    access::Credential,
    api::{self, Hex},
    decode,
};

use crate::{
    Failure, answer, csv_file,
    keys::{KeyFields, Keys},
    parse,
};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Operation {
    PublicKey { key: Seed },
    SignMessage { key: Seed, namespace: Bytes, message: Bytes },
    EncodeTransfer { transfer: Unsigned },
    DecodeTransfer { bytes: Bytes },
    Fee { transfer: Unsigned, rules: (Rules, u16) },
    Flaw { transfer: Unsigned, rules: (Rules, u16) },
    Annotate { to: api::Payee, reference: Option<Reference>, key: Option<PublicKey> },
    PresentTap { tap: SignedTap },
    TransferId { order: OrderFields },
    IsPaidBy { order: OrderFields, transfer: Unsigned },
    CheckEncoding { kind: ProofKind, bytes: Bytes },
    CheckCredential { credential: Value },
    ReadCertificate { bytes: Bytes },
    SplitCertificate { bytes: Bytes },
    ReadCsv { bytes: Bytes, columns: Vec<(String, csv_file::Kind)>, ids: Ids },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ProofKind {
    Certificate,
    Absence,
    Balance,
    Receipts,
    Fork,
}

pub fn call(request: &str) -> Result<String, Failure> {
    match parse(request)? {
        Operation::PublicKey { key } => answer(key.secret().public()),
        Operation::SignMessage { key, namespace, message } => {
            answer(key.secret().sign(&namespace.0, &message.0))
        }
        Operation::EncodeTransfer { transfer } => answer(Hex(Transfer::from(transfer))),
        Operation::DecodeTransfer { bytes } => {
            answer(api::Transfer::from(decode::<SignedTransfer>(&bytes.0)?))
        }
        Operation::Fee { transfer, rules } => {
            answer(Transfer::from(transfer).fee(&versioned(rules)))
        }
        Operation::Flaw { transfer, rules } => {
            answer(Transfer::from(transfer).worst_case_debit(&versioned(rules)).err())
        }
        Operation::Annotate { to, reference, key } => {
            let terms = payee(to).terms();
            let (key, reference) = (key.or(terms.key), reference.unwrap_or(terms.reference));
            answer(shown(Terms { key, reference, ..terms }.into()))
        }
        Operation::PresentTap { tap } => answer(shown(tap.present())),
        Operation::TransferId { order } => answer(order.checked()?.transfer_id()),
        Operation::IsPaidBy { order, transfer } => {
            answer(order.checked()?.is_paid_by(&transfer.into()))
        }
        Operation::CheckEncoding { kind, bytes: Bytes(bytes) } => {
            match kind {
                ProofKind::Certificate => _ = decode::<Certificate>(&bytes)?,
                ProofKind::Absence => _ = decode::<Absence>(&bytes)?,
                ProofKind::Balance => _ = decode::<BalanceProof>(&bytes)?,
                ProofKind::Receipts => _ = decode::<ReceiptProof>(&bytes)?,
                ProofKind::Fork => _ = decode::<ForkProof>(&bytes)?,
            }
            answer(())
        }
        Operation::CheckCredential { credential } => {
            answer(Credential::deserialize(credential).map_err(Failure::malformed)?)
        }
        Operation::ReadCertificate { bytes } => {
            let Certificate { transfers, inclusion } = decode(&bytes.0)?;
            let transfers = Vec::from_iter(transfers.into_iter().map(api::Transfer::from));
            answer(json!({ "transfers": transfers, "header": header(&inclusion.finality.header) }))
        }
        Operation::SplitCertificate { bytes } => {
            let whole: Certificate = decode(&bytes.0)?;
            let indexes =
                whole.inclusion.slots.iter().map(|&slot| whole.inclusion.entry.index_of(slot));
            let parts = whole.split().ok_or(Malformed("certificate"))?.map(Hex);
            answer((whole.inclusion.finality.header.height, Vec::from_iter(indexes.zip(parts))))
        }
        Operation::ReadCsv { bytes, columns, ids } => {
            answer(csv_file::read(&bytes.0, &columns, ids)?)
        }
    }
}

/// The JSON of rules leaves their version out.
fn versioned((rules, version): (Rules, u16)) -> Rules {
    Rules { version: Version(version), ..rules }
}

/// Bytes that may not be what they are given as.
#[derive(Deserialize)]
pub struct Bytes(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
pub struct Seed(#[serde(with = "hex")] [u8; 32]);

impl Seed {
    pub fn secret(&self) -> SecretKey {
        SecretKey::from_seed(self.0)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Unsigned {
    from: AccountId,
    to: api::Payee,
    amount: Amount,
    fee_limit: Amount,
    id: TransferId,
    expires_at: Timestamp,
}

const BLANK: Signature = Signature([0; 64]);

impl From<Unsigned> for Transfer {
    fn from(Unsigned { from, to, amount, fee_limit, id, expires_at }: Unsigned) -> Self {
        let fields =
            api::Transfer { from, to, amount, fee_limit, id, expires_at, signature: BLANK };
        SignedTransfer::from(fields).transfer
    }
}

impl From<Transfer> for Unsigned {
    fn from(transfer: Transfer) -> Self {
        let api::Transfer { from, to, amount, fee_limit, id, expires_at, .. } =
            SignedTransfer { transfer, signature: BLANK }.into();
        Self { from, to, amount, fee_limit, id, expires_at }
    }
}

fn shown(to: Payee) -> api::Payee {
    let (from, amount, fee_limit, expires_at) = Default::default();
    Unsigned::from(Transfer { from, to, amount, fee_limit, id: TransferId([0; 16]), expires_at }).to
}

pub fn payee(to: api::Payee) -> Payee {
    let (from, amount, fee_limit, expires_at) = Default::default();
    Transfer::from(Unsigned { from, to, amount, fee_limit, id: TransferId([0; 16]), expires_at }).to
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderFields {
    id: String,
    placed_at: Timestamp,
    from: AccountId,
    to: api::Payee,
    amount: Amount,
}

impl OrderFields {
    pub fn checked(&self) -> Result<Order, Failure> {
        Ok(Order::new(&self.id, self.placed_at, self.from, payee(self.to), self.amount)?)
    }
}

/// A [`Mandate`] alone would drop a misspelt field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MandateFields {
    to: AccountId,
    cap: Amount,
    period_ms: u64,
    resets_at: Option<Timestamp>,
}

impl From<MandateFields> for Mandate {
    fn from(MandateFields { to, cap, period_ms, resets_at }: MandateFields) -> Self {
        Self { to, cap, period_ms, resets_at }
    }
}

#[derive(Deserialize)]
pub struct SignerFields {
    pub key: KeyFields,
    credential: Option<Credential>,
}

impl SignerFields {
    pub fn checked(self, keys: &Arc<Keys>) -> Result<Signer, Failure> {
        Ok(match self.credential {
            Some(credential) => Signer::holder(credential, keys.get(self.key))?,
            None => Signer::owner(keys.get(self.key)),
        })
    }
}

pub fn header(header: &Header) -> Value {
    json!({
        "hash": header.hash(),
        "height": header.height,
        "view": header.view,
        "parent": header.parent,
        "time_ms": header.time,
        "transfers": header.count(),
        "carried": header.carried,
    })
}
